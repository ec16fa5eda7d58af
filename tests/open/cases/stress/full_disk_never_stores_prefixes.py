"""Promise (V7, M1): a replica counts by its stored prefixes while the witnesses are down, and recovers from an
outage with no operator.
Trigger: an ingress's disk is full for a moment while a prefix is added. 15 s after it has room again, it restarts
while the witnesses are down.
Result: it never stored the change and reported nothing, so no replica flags a flood on that prefix. With --control
the disk has room."""
import re
from strain import CONTROL, R, Router, Site, W, host, small_disk, verdict
from nodes import P, isolated, until

NEW = "192.0.2.0/24"


def main(root):
    c = Site(root, listeners=(2,))
    with small_disk(c.folder(R[2]), 2) as fill:
        c.up()
        router = Router(to=[2])
        router.idle(2)
        CONTROL or fill()
        assert c.cli("prefixes", "add", NEW)[0] == 0, "not added"
        router.idle(3)
        fill(0)
        router.idle(15)
        print([p for p in c.problems(R[2]) if re.search("prefix|disk|folder", p)])
        c.kill(*W, R[2])
        c.start(R[2])
        assert until(lambda: c.status(R[2]), 30), "it did not start"
        router.idle(3)
        router.flood(["192.0.2.7", host(5)], 6)
        flagged = c.flagged()
        assert P(5) in flagged, "no flood is flagged at all"
        return verdict(NEW in flagged, f"expected flags for {P(5)} and {NEW}; got {sorted(flagged)}")


isolated(main)
