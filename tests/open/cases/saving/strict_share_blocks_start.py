"""Promise (R6): after a power cut everywhere, the witnesses wait until they have heard half of the replicas.
Trigger: `max_silent_share` is 0.1. All nodes are killed, and all but one of five replicas come back.
Result: nothing is saved until an operator steps in. With --control the setting has its default."""
from ward import CONTROL, R, Ward
from nodes import isolated


def main(root):
    c = Ward(root, replicas=5)
    CONTROL or c.tune(max_silent_share=0.1)
    c.up()
    c.kill(*c.nodes())
    c.start(*(n for n in c.nodes() if n != R[4]))
    return c.judge_saving()


isolated(main)
