"""P6 and the reference: a replica that is stopped exits with 1 unless its counts are saved, and `apply` does not retire
one that holds counts which it cannot save.

Trigger: there are two shards, and the second one's witnesses stop. A router's flows for that shard then go into updates
that nobody answers. The operator restores the first shard alone, so the replica starts again and keeps those updates.
Then the operator stops the replica (`stop`), or retires it (`retire`). With `wait` it is left running, and all is well.
Result: the command succeeds at once, the replica exits with 0, and the packets are in no total when the shard returns.
With --control there is no restore, and the replica exits with 1, or is not retired.
"""
import signal
import sys

from flowrig import COLLECTOR, CONTROL, ROUTER, TO, Router
from nodes import Cluster, P, isolated, sleep, until

INGRESS, LOW, HIGH = ("replica", 0), P(0), P(19_999)
SECOND = [("witness", i) for i in (3, 4, 5)]


def packets(cluster, prefix):
    fresh, totals = cluster.read(1, [prefix])
    return totals[prefix][1] if fresh else None


def main(root):
    hosts = ",".join(["127.0.0.1"] * 3)
    c = Cluster(root, prefixes=20_000, options=f"--shards 2 --witnesses {hosts}")
    plain = c.file.read_text()
    c.file.write_text(
        plain + '\n[[input]]\nipfix = "%s:%d"\nreplicas = [0]\n' % COLLECTOR + ROUTER + "owner = 0\nsampling = 1\n"
    )
    c.up()
    router = Router()

    def send(prefix, count):
        router.templates()
        router.flow(count, {TO: prefix.replace("0/24", "7")})

    assert until(lambda: send(LOW, 1) or packets(c, LOW), 20), "the router is not counted"
    assert c.cli("backup", root / "backup")[0] == 0
    c.kill(*SECOND, sig=signal.SIGTERM)
    send(HIGH, 50_000)
    sleep(3)
    if not CONTROL:
        code, text = c.cli("restore", root / "backup", "--shard", 0)
        assert code == 0, text
        sleep(3)
    if "retire" in sys.argv:
        c.file.write_text(plain)
        assert c.cli("ingress", "retire", 0, "--no-reload")[0] == 0
        code, text = c.cli("apply")
        if code != 0:
            assert "cannot save" in text, text
            print("ok: the replica was not retired:", " ".join(text.split())[-200:])
            return 0
        until(lambda: c.procs[INGRESS].poll() is not None, 15)
    elif "wait" not in sys.argv:
        c.kill(INGRESS, sig=signal.SIGTERM)
    status = c.procs[INGRESS].poll()
    c.start(*SECOND)
    assert until(lambda: packets(c, HIGH) is not None, 30), "the second shard did not return"
    until(lambda: packets(c, HIGH) == 50_000, 6)
    got = packets(c, HIGH)
    shows = status != 1 and got != 50_000
    print("BUG:" if shows else "ok:", f"expected 50000 packets, or a failure; got {got}, and the exit status {status}")
    return int(shows)


isolated(main)
