"""P1, I11: a move of a router never counts anything twice.

Trigger: a cluster of two shards runs by its hosts' files. A router sends to replicas 0 and 1. Its owner, replica 0, and
one switch lose UDP to the other nodes. The operator gives the router to replica 1 in the files of the other side, and
reloads those nodes. Then the operator restores the first shard, which reaches replica 0 by HTTP.
Result: replica 0 counts all that waited for its grant, though replica 1 has counted much of it in the second shard.
With --control there is no restore.
"""
import shutil
import signal

import flowrig
from flowrig import CONTROL, ROUTER, TO, Router, ticks
from kit import Net
from nodes import Cluster, P, isolated, sleep

OLD, HIGH = ("replica", 0), P(19_999)
COLLECTORS = [("127.0.0.21", 4739), ("127.0.0.22", 4739)]


def main(root):
    c = Cluster(root, prefixes=20_000, options="--shards 2")
    inputs = "".join('\n[[input]]\nipfix = "%s:%d"\nreplicas = [%d]\n' % (*to, i) for i, to in enumerate(COLLECTORS))
    c.file.write_text(c.file.read_text() + inputs + ROUTER + "owner = 0\nsampling = 1\n")
    shutil.copytree(root / "c", root / "own")
    others = [node for node in c.nodes() if node != OLD]
    c.start(*others)
    c.start(OLD, file=root / "own/cluster.toml")
    assert c.ready(seconds=20), "not ready"
    routers = [Router() for _ in COLLECTORS]

    def send(seconds):
        for turn in ticks(seconds):
            for flowrig.COLLECTOR, router in zip(COLLECTORS, routers):
                router.templates()
                router.flow(10, {TO: HIGH.replace("0/24", "7")})
        sleep(1)
        return 10 * (turn + 1)

    def total():
        fresh, totals = c.read(2, [HIGH])
        assert fresh is not None, totals
        return totals[HIGH][1]

    sleep(2)
    sent = before = send(3)
    assert total() == sent and c.cli("backup", root / "backup")[0] == 0
    cut_off = [OLD, ("switch", 0)]
    near, far = (
        "{ %s }" % ", ".join(str(c.port(node)) for node in c.nodes() if (node in cut_off) == side)
        for side in (True, False)
    )
    net = Net()
    net.set("cut", [f"udp sport {near} udp dport {far}", f"udp sport {far} udp dport {near}"])
    c.file.write_text(c.file.read_text().replace("owner = 0", "owner = 1"))
    c.signal(signal.SIGHUP, *(node for node in others if node not in cut_off))
    sent += send(22)
    assert total() > before + 500, "replica 1 did not take the router"
    if not CONTROL:
        code, text = c.cli("restore", root / "backup", "--shard", 0)
        assert code == 0, text
    net.set("cut", [])
    sleep(6)
    got = total()
    print("BUG:" if got > sent else "ok:", f"expected at most {sent} packets; got {got}")
    return int(got > sent)


isolated(main)
