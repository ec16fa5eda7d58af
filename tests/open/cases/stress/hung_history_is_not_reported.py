"""Promise (H4, Q1): an actor keeps attacks in its folder, a crash loses at most the last 30 s of packets, and
`status` prints each problem.
Trigger: in a cluster that only watches, the disk of the only actor hangs. An attack comes and ends, and 35 s pass.
Result: no problem names the disk or the history, and after a crash the attack is gone. With --control the disk is
sound."""
import re
from strain import CONTROL, HUNG, R, Router, SOUND, Site, host, verdict
from nodes import isolated


def main(root):
    c = Site(root, replicas=1).may_fall_sick(R[0]).up()
    router = Router()
    router.idle(2)
    CONTROL or c.disk(R[0], HUNG)
    router.flood([host(5)], 3)
    router.idle(38)
    assert c.attacks(), "no attack was recorded"
    told = [p for p in c.problems(R[0]) if re.search("disk|history|folder|stall", p)]
    c.kill(R[0])
    c.disk(R[0], SOUND)
    c.start(R[0])
    assert c.ready(R[0], seconds=30), "not ready"
    return verdict(
        told or c.attacks(),
        f"expected the attack to be kept, or a report; got {len(c.attacks())} attacks and the reports {told}",
    )


isolated(main)
