"""Promise (A13, R3): a stalled file of JSON lines holds up only the lines, and a lost replica needs only to be
started again.
Trigger: the disk of the JSON lines hangs during a ban. The leading actor is killed and started again. Its own folder
is sound.
Result: a child of the dead process still has all its ports, so every start fails. With --control the disk is sound."""
from strain import CONTROL, HUNG, R, Site, host, verdict
from nodes import isolated, sleep


def main(root):
    c = Site(root, actions="")
    c.may_fall_sick(R[0], c.lines.parent).up()
    sleep(2)
    CONTROL or c.disk(R[0], HUNG)
    assert c.cli("ban", host(5))[0] == 0, "no ban"
    sleep(2)
    c.kill(R[0])
    for _ in range(5):
        c.alive(R[0]) or c.start(R[0])
        sleep(2)
    return verdict(
        c.alive(R[0]) and c.ready(R[0]), f"expected the replica to start again; its log ends with {c.log(R[0], 1)!r}"
    )


isolated(main)
