"""Promise (S4, R5): two witnesses are enough to save, and once they have outlived the third, either may restart.
Trigger: witnesses 1 and 2 cannot hear each other. Witness 2 restarts, and so cannot recover. 15 s later witness 0
restarts with its own folder.
Result: nothing is saved while the cut lasts, though witnesses 0 and 1 are healthy and hear each other. With
--control witness 2 stays dead."""
import signal
from ward import CONTROL, W, Ward
from nodes import isolated, sleep


def main(root):
    c = Ward(root).up()
    c.part(W[1], W[2])
    c.kill(W[2], sig=signal.SIGTERM)
    CONTROL or c.start(W[2])
    sleep(15)
    assert c.saves(), "two healthy witnesses do not save"
    print("before the restart, witness 0 reports:", c.problems(W[0]))
    c.kill(W[0], sig=signal.SIGTERM), c.start(W[0])
    return c.judge_saving()


isolated(main)
