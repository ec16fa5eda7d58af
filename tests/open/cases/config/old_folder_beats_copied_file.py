"""Promise: a node with an old disk catches up before it answers, and copying the cluster file keeps a revoked token
out (X3, Y6).

Trigger: a token is revoked, and the cluster file is copied to the hosts. After a power cut, host c comes up first,
with folders from before the revoking.
Result: its nodes take the revoked token until another host is up, though their host's file does not list it.
"""
import shutil
from site_rig import CONTROL, HOSTS, Site, run, sleep, verdict


def main(root):
    site = Site(root)
    token = site.add_token("leaver")
    site.found().must("apply")
    site.stop(*site.nodes("c"))
    [shutil.copytree(site.data(n), root / "old" / n) for n in site.nodes("c")]
    site.start(*site.nodes("c"))
    site.need_ready()
    site.revoke("leaver")
    for host in HOSTS:
        shutil.copy(site.file, site.etc(host))
    site.kill(*site.nodes())
    for node in site.nodes("c"):
        shutil.rmtree(site.data(node))
        if not CONTROL:
            shutil.copytree(root / "old" / node, site.data(node))
    site.start(*site.nodes("c"))
    sleep(6)
    taken = site.accepting(token, site.nodes("c"))
    return verdict(not taken, "no node to take the revoked token", f"that {taken} take it 6 s after their start")


run(main)
