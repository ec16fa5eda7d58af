"""Promise (I19, D4): an exporter passes to another replica about 3 s after it stops sending to its owner.
Trigger: the owner's disk hangs. The router then turns to a sound replica, and 6 s later carries a flood.
Result: nobody counts the router, and the flood is never flagged. With --control the disk is sound."""
from strain import CONTROL, HUNG, R, Router, Site, host, verdict
from nodes import P, isolated, sleep


def main(root):
    c = Site(root, replicas=4, listeners=(0, 3)).may_fall_sick(R[3]).up()
    router = Router(1, [3])
    router.idle(2)
    CONTROL or c.disk(R[3], HUNG)
    router.to = [0]
    router.idle(6)
    router.flood([host(5)], 10)
    print(c.problems(R[0]), c.problems(R[3]))
    sleep(1)
    total, flagged = c.read(0, [P(5)])[1][P(5)][1], P(5) in c.flagged()
    return verdict(
        flagged and total == 500000, f"expected a flag and 500000 packets; got flagged {flagged} and {total} packets"
    )


isolated(main)
