"""P8: a client publishes a steady 0.6 times the limit for a prefix of a healthy shard. Two witnesses of the other
shard are down, and another client's publish to that shard is refused twice a second. The steady prefix must never be
flagged. With --control the same witnesses are down, and the other client sends nothing."""
import json
import socket
import threading

from nodes import Cluster, P, isolated, now, sleep, until
from operator_steps import CONTROL, verdict


LIMIT, SHARE, STEP = 100_000, 0.6, 0.002
R0 = ("replica", 0)


def main(root):
    c = Cluster(root, 2, 100, options=f"--shards 2 --spare-keys 16 --threshold-pps {LIMIT}").up()
    c.kill(("witness", 4), ("witness", 5))
    sleep(2.5)
    steady, dead = P(1), P(99)
    assert c.publish(0, {steady: (1, 1)}) == 200 and until(lambda: c.publish(0, {dead: (1, 1)}) == 503, 10)
    sleep(11)  # The set-up's refusal is forgotten.
    each = int(LIMIT * SHARE * STEP)
    body = json.dumps({"counts": [{"prefix": steady, "bytes": each * 100, "packets": each}]})
    request = (
        f"POST /v1/publish HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {c.token}\r\nContent-Length: "
        f"{len(body)}\r\n\r\n{body}".encode()
    )
    pool = [socket.create_connection(("127.0.0.1", c.port(R0))) for _ in range(100)]
    refused, sent, end = [], [], now() + 6

    def other():
        while now() < end - 1:
            sleep(0.5)
            refused.append(c.publish(0, {dead: (1, 1)}))

    if not CONTROL:
        threading.Thread(target=other, daemon=True).start()
    while now() < end:  # It never catches up after a delay, so the rate is at most SHARE.
        one = pool[len(sent) % len(pool)]
        assert len(sent) < len(pool) or b" 200 " in one.recv(9999)
        one.send(request)
        sent.append(now())
        sleep(STEP)
    peak = max(sum(t <= u < t + 0.02 for u in sent[i : i + 20]) for i, t in enumerate(sent)) * each / 0.02
    sleep(0.5)
    alerts = [a for a in c.call(("replica", 1), "/v1/alerts")[1]["alerts"] if a["prefix"] == steady]
    print(f"the other client got {refused}; most sent in any 20 ms: {peak / LIMIT:.2f} of the limit")
    return verdict(alerts, f"{len(alerts)} alerts for the steady prefix, with peaks {[a['peak'] for a in alerts]}")


isolated(main)
