"""Promise: a restore goes by the latest revision, and a host's file that is later than the backup outranks it
(docs/apply.md).

Trigger: a backup is taken, a token is revoked, and the files are copied to the hosts. All folders are lost, and one
ingress's host. The copy of the files that was kept with the backup gets its new address, and restores.
Result: the restore's new revision outranks the hosts' files, and every node takes the revoked token again.
"""
import shutil
from site_rig import CONTROL, HOSTS, Site, edit, run, until, verdict


def main(root):
    site = Site(root, replicas="abcd")
    token = site.add_token("leaver")
    site.found().must("apply")
    site.must("backup", root / "backup")
    kept = site.copy_desk("kept")
    site.revoke("leaver")
    site.push()
    site.kill(*site.nodes())
    shutil.rmtree(root / "data")
    nodes = site.nodes("abc")
    site.start(*nodes)
    assert until(lambda: site.accepting(site.admin, nodes) == nodes, 20) and not site.accepting(token, nodes)
    if not CONTROL:
        edit(kept / "cluster.toml", HOSTS["d"] + ":", HOSTS["e"] + ":", -1)
    code, text = site.cli("restore", root / "backup", folder=kept)
    if code == 0:
        site.need_ready(*nodes)
    until(lambda: site.accepting(token, nodes) == nodes, 6)
    taken = site.accepting(token, nodes)
    return verdict(
        not taken,
        "no node to take the revoked token",
        f"{len(taken)} that do; the restore named it: {'leaver' in text}; it exited with {code}",
    )


run(main)
