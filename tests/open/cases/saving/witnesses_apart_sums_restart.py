"""Promise (S4): saving needs a switch and two witnesses, and goes on when the witnesses cannot hear each other.
Trigger: the witnesses cannot hear each other, but hear all other nodes. A replica that takes sums restarts.
Result: it never becomes ready, and saves nothing. With --control the witnesses hear each other."""
import signal
from ward import R, Ward
from nodes import isolated


def main(root):
    c = Ward(root, sums=[0, 1, 2]).up()
    c.part_witnesses()
    c.kill(R[0], sig=signal.SIGTERM), c.start(R[0])
    return c.judge_saving()


isolated(main)
