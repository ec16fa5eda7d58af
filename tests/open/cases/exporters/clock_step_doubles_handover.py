#!/usr/bin/env python3
"""Promise I13 and I20: the router's clock need not be right, and a new owner that cannot tell what was counted
leaves it out.
Trigger: a router that packs differently for each collector has its clock stepped, gains a collector, and loses the
old one.
Result: the new owner takes it for a restarted router, and counts all that both replicas had got.
"""
import time

from inputs_site import CONTROL
from routers import S1, Cluster, FlowRouter, Stream

cluster = Cluster().begin(kind="ipfix")
ways = [FlowRouter(cluster, [(S1, 0)]), FlowRouter(cluster, [])]
ways[1].number = 50_000


def export() -> None:
    destination = cluster.next_address()
    for way in ways:
        way.send(destination)


stream = Stream(export, 50)
time.sleep(7)
ways[0].skew = ways[1].skew = 0 if CONTROL else -10
ways[1].to = [(S1, 1)]
time.sleep(4)
ways[0].to = []
cluster.owned_by(1)
time.sleep(2)
stream.per_second = 0
cluster.judge(may_lose=True)
