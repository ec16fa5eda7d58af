"""Promise: a token stops working once its removal is applied, and nodes never go back to an earlier revision (X3, Y6).

Trigger: one operator revokes a token. Another, whose copy of the folder is older, reshards as docs/shards.md says.
Result: every node takes the revoked token again, and reports the revision that revoked it.
"""
import shutil
from site_rig import CONTROL, HOSTS, Site, run, sleep, verdict


def main(root):
    site = Site(root, witnesses="aaa")
    token = site.add_token("leaver")
    site.found().must("apply")
    other = site.desk if CONTROL else site.copy_desk("other")
    site.revoke("leaver", other)
    site.push(source=other)
    assert not site.accepting(token)
    site.stop(*site.nodes())
    if site.cli("reshard", "--shards", 2)[0] != 0:
        assert not CONTROL
        return verdict(True, "a refusal or no node that takes the token", "a refusal")
    for host in HOSTS:
        shutil.copy(site.file, site.etc(host))
    site.start(*site.nodes())
    site.need_ready()
    sleep(4)
    site.cli("status")
    taken = site.accepting(token)
    revisions = {site.status(n)["revision"] for n in site.nodes()}
    return verdict(
        not taken,
        "no node to take the token that revision 2 revoked",
        f"{len(taken)} that do, with revisions {revisions}; a publish with it got {site.publish('replica@0', token)}",
    )


run(main)
