"""Promise: after a restore, the bans by hand that an actor's folder has return by themselves (responses.md, "After a
restore"), and a confirmed order stands until a later one (P11).
Trigger: the cluster stops, the witnesses lose their folders, and one of three actors stays down. Restore a backup.
Result: the bans that both other actors have stay suspended and have no route, even one that is not in the backup.
The control starts the third actor too.
"""

import shutil

from actions_rig import CONTROL, replica, run
from ban_site import LIMIT, ROUTES, Site, until
from nodes import sleep

BANNED = ["10.0.5.5/32", "10.0.5.6/32"]


def main(root):
    site = Site(root, LIMIT + ROUTES, speakers=(0,)).up()
    site.must("apply")
    site.must("ban", BANNED[0])
    site.must("backup", root / "backup")
    site.must("ban", BANNED[1])
    assert until(lambda: site.routes() == BANNED, 10), site.routes()
    site.stop()
    for witness in site.nodes("witness"):
        shutil.rmtree(site.folder(witness))
    running = [node for node in site.nodes() if CONTROL or node != replica(2)]
    site.start(*running)
    sleep(3)
    print(site.must("restore", root / "backup"))
    assert site.ready(*running, seconds=20), site.cli("status")[1]
    sleep(40)
    print(site.cli("bans")[1], *site.problems(), sep="\n")
    return site.routes() != BANNED, f"expected the routes {BANNED} 40 s after the restore; got {site.routes()}"


run(main)
