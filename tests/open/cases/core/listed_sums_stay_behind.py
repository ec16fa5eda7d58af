"""P3: subscribers that reach each other have the same totals within 1 s, if a running node holds each update.

Two replicas list topic 0. One takes updates, and the other sums. The second is cut off while the first saves a packet.
The witnesses die and the cut ends. The second stays at 0. With --control both take sums.
"""
import sys

from kit import Net
from nodes import Cluster, P, isolated, sleep, until


def main(root):
    c = Cluster(root, replicas=2, aggregators=1, options="--topics 2")
    head, first, second = c.file.read_text().replace('takes = "sums"\n', "").split("[[replica]]\n")
    updates = "[[replica]]\nserves_peers = false\n"
    sums = updates + 'takes = "sums"\n'
    c.file.write_text(head + (sums if "--control" in sys.argv else updates) + first + sums + second)
    c.start(*c.nodes("switch", "witness", "aggregator"))
    c.start(*c.nodes("replica"), after=["--subscribe", "0"])
    assert c.ready(seconds=20), c.cli("status")
    net, port = Net(), c.port(("replica", 1))
    net.set(0, [f"udp dport {port}", f"udp sport {port}"])
    assert until(lambda: c.publish(0, {P(1): (100, 1)}) == 200, 5)

    def totals():
        return [c.read(r, [P(1)], local=True)[1] for r in (0, 1)]

    wanted = {P(1): (100, 1)}
    assert until(lambda: totals()[0] == wanted, 3)
    sleep(0.5)
    c.kill(*c.nodes("witness"))
    net.set(0, [])
    agree = until(lambda: totals() == [wanted] * 2, 10)
    print(f"expected {wanted} at both replicas; got {totals()}")
    return int(not agree)


isolated(main)
