"""Promise (M1, I18): a node recovers from an outage with no operator, and with no witness a restarted owner goes by
its own list.
Trigger: an ingress's disk is full for a moment while a second router appears. 15 s after it has room again, it
restarts while the witnesses are down.
Result: it deleted its list of exporters and never wrote it again, so even its old router's flood is not flagged.
With --control the disk has room."""
from strain import CONTROL, R, Router, Site, W, host, meanwhile, small_disk, verdict
from nodes import P, isolated, until


def main(root):
    c = Site(root, listeners=(1, 2))
    with small_disk(c.folder(R[2]), 2) as fill:
        c.up()
        router = Router(1, [2])
        router.idle(4)
        CONTROL or fill()
        meanwhile(Router(2, [2]).idle, 100)
        router.idle(4)
        fill(0)
        router.idle(15)
        print([p for p in c.problems(R[2]) if "folder" in p])
        c.kill(*W, R[2])
        c.start(R[2])
        assert until(lambda: c.status(R[2]), 30), "it did not start"
        router.idle(3)
        router.flood([host(5)], 6)
        return verdict(P(5) in c.flagged(), f"expected a flag for {P(5)}; got {sorted(c.flagged())}")


isolated(main)
