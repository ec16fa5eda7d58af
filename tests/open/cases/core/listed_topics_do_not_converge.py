"""Promise: P3, subscribers that reach each other have the same totals within 1 s, if a running node holds each update.

Trigger: both replicas list their topic. One misses a saved publish in a cut, and the witnesses and switches die.
Result: it never gets the publish, although the other replica holds it.
With --control the publisher takes all topics. With --sums both take sums.
"""

import sys

from nodes import Cluster, P, isolated, sleep, until
from saving_steps import CONTROL, verdict

SUMS = "--sums" in sys.argv


def main(root):
    c = Cluster(root, replicas=2, aggregators="127.0.0.1" * SUMS, options="--topics 2")
    listed = [1] if CONTROL else [0, 1]
    text, *tables = c.file.read_text().replace('takes = "sums"\n', "").split("[[replica]]\n")
    for replica, table in enumerate(tables):
        text += "[[replica]]\n" + 'takes = "sums"\n' * SUMS + "serves_peers = false\n" * (replica in listed) + table
    c.file.write_text(text)
    for node in c.nodes():
        c.start(node, after=["--subscribe", "0"] * (node[0] == "replica" and node[1] in listed))
    assert c.ready(seconds=20), "the cluster does not start"
    sleep(1)

    def packets(replica):
        fresh, totals = c.read(replica, [P(1)], local=True)
        return None if fresh is None else totals[P(1)][1]

    c.cut(to=("replica", 1))
    assert c.publish(0, {P(1): (1500, 1)}) == 200, "the publish was not saved"
    sleep(0.5)
    assert until(lambda: packets(0) == 1, 2), "the publisher lacks its own count"
    c.kill(*c.nodes("witness", "switch"))
    c.heal()
    until(lambda: packets(1) == 1, 10)
    got = [packets(0), packets(1)]
    return verdict(got != [1, 1], f"expected [1, 1] packets 1 s after the cut, got {got} within 10 s")


isolated(main)
