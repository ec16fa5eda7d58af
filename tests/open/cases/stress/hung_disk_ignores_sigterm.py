"""Promise (R13, A13): on SIGTERM a replica waits up to 10 s, or 60 s while a backlog drains, and exits.
A stalled file of JSON lines holds up only the lines.
Trigger: a disk hangs, one flood comes, and the replica gets SIGTERM. With `lines` it is the disk of the JSON lines.
Otherwise it is
the replica's folder, in a cluster that only watches.
Result: the process closes its HTTP port and never exits. With --control the disk is sound."""
import signal
import sys
from strain import CONTROL, HUNG, R, Router, Site, host, verdict
from nodes import P, isolated, until

LINES = "lines" in sys.argv


def main(root):
    c = Site(root, listeners=(2,), actions="" if LINES else None)
    c.may_fall_sick(R[0], c.lines.parent if LINES else None).up()
    router = Router(to=[2])
    router.idle(1)
    CONTROL or c.disk(R[0], HUNG)
    router.flood([host(5)], 2)
    assert P(5) in c.flagged(), "no flag"
    router.idle(6)
    print(c.problems(R[0]))
    c.signal(signal.SIGTERM, R[0])
    gone = until(lambda: not c.alive(R[0]), 70)
    return verdict(
        gone,
        (
            f"expected an exit within 70 s of SIGTERM; got the status {c.procs[R[0]].poll()}, and /healthz"
            f" {c.call(R[0], '/healthz')[0]}"
        ),
    )


isolated(main)
