"""Promise (Y6, V2, P1): running nodes take every change of prefixes, and totals have the traffic of their own prefix.
A replica's folder is only a copy, which it can do without (R3).
Trigger: one replica's disk hangs. Two prefixes are added, one after the other.
Result: that replica never learns of the second, calls it not tracked, and reports no problem. With --control its
disk is sound."""
from ward import CONTROL, HUNG, R, Ward, verdict
from nodes import isolated, now, until

NEW = "10.0.1.128/25"


def main(root):
    c = Ward(root).up()
    CONTROL or c.disk(R[2], HUNG)
    for prefix in "192.0.2.0/24", NEW:
        began = now()
        print(c.cli("prefixes", "add", prefix), f"{now() - began:.1f} s")
    assert c.publish(0, {NEW: (1500, 1)}) == 200, "the prefix was not added"
    held = until(lambda: c.read(2, [NEW])[1] == {NEW: (1500, 1)}, 15)
    return verdict(
        held,
        (
            f"expected (1500, 1) at replica 2; got {c.read(2, [NEW])[1]}, with /readyz {c.call(R[2], '/readyz')[0]} and"
            f" the problems {c.problems(R[2])}"
        ),
    )


isolated(main)
