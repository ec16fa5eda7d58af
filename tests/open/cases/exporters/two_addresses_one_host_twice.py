#!/usr/bin/env python3
"""Promise I4: if two inputs on one host come to see the same packets, none is read and input_twice shows.
Trigger: two replicas on one host have different addresses. One's interface is made a port of the other's bridge.
Result: all packets count twice for good, and nothing is reported.
"""
import time

from inputs_site import CONTROL, ip, mirror
from routers import VICTIM, Cluster, Stream, udp

cluster = Cluster()
tap = mirror()
ip(
    "link add br0 type bridge",
    "link set br0 up",
    *(f"address add 198.18.0.{i}/32 dev lo" for i in (11, 12, 13, 21, 22)),
)
cluster.begin(
    2,
    inputs='[[input]]\nreplicas = [0]\ninterface = "mirror0"\n[[input]]\nreplicas = [1]\ninterface = "br0"',
    network="127.0.0." if CONTROL else "198.18.0.",
)
stream = Stream(lambda: tap.send(udp(cluster.next_address())), 200)
time.sleep(1)
ip("link set mirror0 master br0")
time.sleep(5)
first, since = cluster.sent, time.monotonic()
time.sleep(6)
stream.per_second = 0
Stream(lambda: tap.send(udp(VICTIM)), 200)
cluster.judge(0, first, since, may_report=True)
