"""P10: two tiers of leaves, and sites that reach the centre but not each other. A site's leaf loses its way to the
first tier, and still answers. Both leaves of the first tier are healthy and within the replica's reach, so it must
go on saving."""
import collections
import sys

from kit import Net
from nodes import Cluster, P, isolated, now, sleep


CONTROL, WAIT = "--control" in sys.argv, 15
FEEDS = {("leaf", 2): 0, ("leaf", 3): 1, ("leaf", 4): 0, ("replica", 0): 2, ("replica", 1): 3, ("replica", 2): 4}


def main(root):
    c, net, me = Cluster(root, 3, leaves=5, aggregators="127.0.0.1"), Net(), ("replica", 0)
    text = "\n".join(line for line in c.file.read_text().splitlines() if not line.startswith("leaf ="))
    for node, leaf in FEEDS.items():
        address = f'address = "127.0.0.1:{c.port(node)}"'
        text = text.replace(address, f"{address}\nleaf = {leaf}")
    c.file.write_text(text + "\n")
    for other in [("leaf", 3)] if CONTROL else [("leaf", 3), ("leaf", 4)]:
        net.set(
            other,
            [f"udp sport {c.port(me)} udp dport {c.port(other)}", f"udp sport {c.port(other)} udp dport {c.port(me)}"],
        )
    c.up()
    assert c.publish(0, {P(1): (100, 1)}) == 200
    deaf = c.port(("leaf", 2))
    net.set(
        "deaf",
        [
            f"udp sport {a} udp dport {b}"
            for n in (0, 1)
            for a, b in ((deaf, c.port(("leaf", n))), (c.port(("leaf", n)), deaf))
        ],
    )
    sleep(1)
    began, codes = now(), collections.Counter()
    while now() - began < WAIT and not codes[200]:
        codes[c.publish(0, {P(1): (100, 1)})] += 1
        sleep(0.2)
    status = c.status(me)
    print("its problems:", status["problems"], "| another replica's publish:", c.publish(1, {P(1): (100, 1)}))
    print(
        f"{now() - began:.1f} s after its leaf went deaf it had saved "
        f"{'again' if codes[200] else 'NOTHING'}: answers {dict(codes)}, "
        f"{status['metrics']['leaf_moves']} moves between leaves"
    )
    return int(not codes[200])


isolated(main)
