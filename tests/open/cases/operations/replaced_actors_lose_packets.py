"""Promise: a node with an empty folder catches up from the others, and needs no backup (operations.md, "Replace a
node"). Each actor keeps the newest 512 MiB of the attacks' packets (detection.md, "Past attacks").
Trigger: give the three actors new disks, one at a time, and wait until `status` finds nothing wrong after each.
Result: the records are copied but not their packets, so every earlier attack's packets are gone.
The control restarts the actors with their own folders.
"""

import shutil

from actions_rig import CONTROL, replica, run
from ban_site import LIMIT, Site, until
from nodes import sleep

VICTIMS = ["10.0.7.7", "10.0.8.8"]


def main(root):
    site = Site(root, LIMIT, speakers=()).up()
    site.must("apply")
    for victim in VICTIMS:
        site.burst(victim, 5000, 2)
    sleep(5)

    def captures(name):
        print(*site.cli("attacks", "--packets", root / name))
        return len(list((root / name).glob("*.pcap")))

    before = captures("before")
    assert before >= len(VICTIMS), "the attacks have no packets at first"
    for actor in map(replica, range(3)):
        site.kill(actor, sig=15)
        if not CONTROL:
            shutil.rmtree(site.folder(actor))
        site.start(actor)
        assert until(lambda: site.cli("status")[0] == 0 and not site.problems(), 30), site.cli("status")[1]
        sleep(10)
    after = captures("after")
    return after < before, f"expected the packets of {before} attacks; got those of {after}"


run(main)
