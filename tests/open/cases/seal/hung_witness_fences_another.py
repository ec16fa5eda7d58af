"""Promise (S4, M1): saving needs a switch and two witnesses, and comes back after an outage with no operator.
Trigger: the disks of witnesses 2 and 1 hang, a second apart. After 13 s that of witness 2 works again. In the control
it does so after 5 s.
Result: two sound witnesses run and hear each other, and save nothing while the disk of witness 1 hangs."""

from nodes import isolated, sleep
from ward import CONTROL, HUNG, SOUND, W, Ward, verdict


def main(root):
    c = Ward(root).up()
    assert c.saves(), "nothing is saved at first"
    c.disk(W[2], HUNG)
    sleep(1)
    c.disk(W[1], HUNG)
    sleep(4 if CONTROL else 12)
    c.disk(W[2], SOUND)
    saves = c.saves(seconds=25)
    for witness in W[:3]:
        print(witness, c.problems(witness))
    c.disk(W[1], SOUND)
    assert c.saves(), "nothing is saved even with three sound disks"
    return verdict(saves, f"expected two sound witnesses to save within 25 s; they {'do' if saves else 'do not'}")


isolated(main)
