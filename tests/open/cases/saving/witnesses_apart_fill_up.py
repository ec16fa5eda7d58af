"""Promise (S4): saving needs a switch and two witnesses, and goes on when the witnesses cannot hear each other.
Trigger: the witnesses cannot hear each other, but hear all other nodes. Some megabytes are published.
Result: saving stops, and stays stopped. With --control the witnesses hear each other."""
import random
from ward import Ward
from nodes import P, isolated, now, until


def main(root):
    c = Ward(root, prefixes=10_000)
    c.tune(witness_retain_bytes=1 << 19)  # Only to shorten the run. Saving stops at about three times this.
    c.up().part_witnesses()
    bulk, end = {P(i): (random.randrange(1 << 60), random.randrange(1 << 60)) for i in range(8000)}, now() + 120
    done = next((n for n in range(40) if now() > end or not until(lambda: c.publish(0, bulk) == 200, 5)), 40)
    print(f"{done} of 40 large publishes were saved")
    assert now() < end, "the machine is too slow to publish enough"
    return c.judge_saving()


isolated(main)
