"""Promise (D4, I18): a flood is flagged whatever the state of saving, and a new exporter waits only until two
witnesses answer.
Trigger: the disk of one ingress hangs. Two more routers then begin to send to it, and the second carries a flood.
Result: that router is never counted and its flood is never flagged. Status blames the witnesses. With --control the
disk is sound."""
from strain import CONTROL, HUNG, R, Router, Site, host, verdict
from nodes import P, isolated, sleep


def main(root):
    c = Site(root, replicas=4, listeners=(0, 3)).may_fall_sick(R[3]).up()
    Router(1, [3]).idle(1)
    CONTROL or c.disk(R[3], HUNG)
    Router(2, [3]).idle(1)
    router = Router(3, [3])
    router.idle(2)
    router.flood([host(5)], 10)
    sleep(1)
    total, flagged = c.read(0, [P(5)])[1][P(5)][1], P(5) in c.flagged()
    print(c.problems(R[3]))
    return verdict(
        flagged and total == 500000, f"expected a flag and 500000 packets; got flagged {flagged} and {total} packets"
    )


isolated(main)
