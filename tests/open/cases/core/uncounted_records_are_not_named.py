"""Promise: P4. Answers name a replica whose inputs have traffic uncounted for 300 ms, "whatever delays it", and
are stale while most replicas do (docs/overload.md).

Trigger: all three replicas restart in turn, so their routers' IPFIX records wait for the next template.
Result: answers are fresh and name nobody, though they lack seconds of every replica's traffic, which counts later.
With --control each datagram has its template.
"""

import signal
import socket
import struct
import time

from nodes import Cluster, P, isolated, sleep, until
from saving_steps import CONTROL, verdict

TEMPLATE = struct.pack("!14H", 2, 28, 256, 5, 12, 4, 1, 8, 2, 8, 152, 8, 153, 8)


def main(root):
    c = Cluster(root)
    with c.file.open("a") as file:
        for replica in range(3):
            file.write(f'\n[[input]]\nreplicas = [{replica}]\nipfix = "127.0.0.1:{4739 + replica}"\nsampling = 1\n')
    c.up()
    routers, sent = [socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in range(3)], 0
    for nth, router in enumerate(routers):
        router.bind((f"127.0.1.{nth + 1}", 0))

    def export(times, template):
        nonlocal sent
        for _ in range(times):
            ms = time.time_ns() // 10**6
            sets = TEMPLATE * template + struct.pack("!HH4B4Q", 256, 40, 10, 0, 1, 7, 100, 1, ms - 5, ms - 5)
            for nth, router in enumerate(routers):
                head = struct.pack("!HHIII", 10, 16 + len(sets), ms // 1000, sent // 3, nth)
                router.sendto(head + sets, ("127.0.0.1", 4739 + nth))
            sent += 3
            sleep(0.05)

    def read():
        code, answer = c.call(("replica", 0), f"/v1/totals?prefix={P(1)}")
        assert code == 200, answer
        return answer, answer["totals"][0]["packets"]

    export(20, True)
    assert until(lambda: read()[1] == sent, 3), "the records are not counted"
    for node in c.nodes("replica"):
        c.kill(node, sig=signal.SIGTERM)
        c.start(node)
        assert c.ready(), "the replica does not start"
    export(100, CONTROL)
    sleep(0.6)
    due, (answer, packets) = sent, read()
    export(1, True)
    assert until(lambda: read()[1] == sent, 8), "the records did not wait"
    named = answer["holding_publishers"] + answer["silent_publishers"]
    return verdict(
        packets < due and (answer["fresh"] or not named),
        f"expected {due} packets or a stale answer with names, got {packets}, fresh: {answer['fresh']}, named: {named}",
    )


isolated(main)
