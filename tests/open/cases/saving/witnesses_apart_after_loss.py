"""Promise (S4): saving needs a switch and two witnesses, and goes on when the witnesses cannot hear each other.
Trigger: the witnesses cannot hear each other, but hear all other nodes. One misses its datagrams for 0.2 s. Later
another dies. The replicas take sums.
Result: nothing is saved, though a switch and two witnesses run. With --control the witnesses hear each other."""
from ward import W, Ward
from nodes import isolated, sleep


def main(root):
    c = Ward(root, sums=[0, 1, 2]).up()
    sleep(3)  # For 2 s after the witnesses start, publishers do serve them saved updates.
    c.part_witnesses()
    c.net.set("deaf", [f"udp dport {c.port(W[1])}"]), sleep(0.2), c.saves(), c.net.set("deaf", [])
    sleep(2)
    c.kill(W[2])
    return c.judge_saving()


isolated(main)
