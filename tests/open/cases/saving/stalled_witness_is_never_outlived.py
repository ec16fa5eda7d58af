"""Promise (S4, R5): two witnesses are enough to save, and once they have outlived the third, either may restart.
Trigger: one witness's disk hangs. 15 s later, one of the two healthy witnesses restarts with its own folder.
Result: nothing is saved for as long as that disk hangs. With --control the third witness is killed instead."""
import signal
from ward import CONTROL, HUNG, W, Ward, verdict
from nodes import isolated, sleep


def main(root):
    c = Ward(root).up()
    c.kill(W[2]) if CONTROL else c.disk(W[2], HUNG)
    sleep(15)
    assert c.saves(seconds=3), "two healthy witnesses do not save"
    print("before the restart, witness 0 reports:", c.problems(W[0]))
    c.kill(W[0], sig=signal.SIGTERM)
    c.start(W[0])
    saves = c.saves(seconds=30)
    print("after it, witness 0 reports:", c.problems(W[0]))
    return verdict(
        saves,
        (
            "expected the two healthy witnesses to save within 30 s of the restart; they"
            f" {'do' if saves else 'save nothing'}"
        ),
    )


isolated(main)
