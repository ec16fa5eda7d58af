"""P3: one second after the last publish, all replicas have the saved counts in their own memory.

Four replicas take sums. Each publishes and is acknowledged, and then the three witnesses die. The publishers still keep
their last updates, but no replica's totals get them. With --control only two witnesses die.
"""

import sys
import time

from nodes import Cluster, P, isolated, until


def main(root):
    c = Cluster(root, replicas=4, aggregators=1)
    c.start(*c.nodes("switch", "witness", "aggregator", "replica"))
    assert c.ready(seconds=20), c.cli("status")
    saved, end = 0, time.monotonic() + 2
    while time.monotonic() < end:
        for replica in range(4):
            assert c.publish(replica, {P(1): (1, 1)}) == 200
            saved += 1
    c.kill(*c.nodes("witness")[int("--control" in sys.argv) :])

    def totals():
        return [c.read(replica, [P(1)], local=True)[1] for replica in range(4)]

    agree = until(lambda: totals() == [{P(1): (saved, saved)}] * 4, 5)
    print(f"expected {saved} at every replica; got {totals()}")
    return int(not agree)


isolated(main)
