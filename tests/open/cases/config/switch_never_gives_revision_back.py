"""Promise: after a restore, nodes give the witnesses their revision (Y6).

Trigger: a token is revoked after a backup. Hosts a, b and c lose their disks, and restore it. A switch on a fourth
host,
which has the later revision, then starts.
Result: nobody takes the revision from it, so every other node goes on taking the revoked token.
"""
import shutil
from site_rig import CONTROL, Site, run, until, verdict


def main(root):
    site = Site(root, switches="ad", replicas="abcd" if CONTROL else "abc")
    token = site.add_token("leaver")
    site.found().must("apply")
    site.must("backup", root / "backup")
    site.revoke("leaver")
    site.kill(*site.nodes())
    lost = site.nodes("abc")
    [shutil.rmtree(site.data(n)) for n in lost]
    site.start(*lost)
    assert until(lambda: site.accepting(site.admin, lost) == lost, 20)
    site.must("restore", root / "backup")
    site.need_ready(*lost)
    site.start(*site.nodes("d"))
    site.need_ready()
    until(lambda: not site.accepting(token), 15)
    taken = site.accepting(token)
    return verdict(
        not taken,
        "revision 2 everywhere within 15 s",
        f"{len(taken)} nodes that take the token, and status finds {site.problems()}",
    )


run(main)
