#!/usr/bin/env python3
"""Promise I19: a move neither loses nor doubles, if the exporter sends the same datagrams to both replicas.
Trigger: an IPFIX router's domains restart their numbers, one after another, while `exporters move` runs.
Result: a few records from around the restarts count twice, or are in no total.
"""
import time

from inputs_site import CONTROL
from routers import S1, Cluster, FlowRouter, Stream

cluster = Cluster().begin(kind="ipfix")
cards = [FlowRouter(cluster, [(S1, 0)], part=i) for i in range(30)]
restarts: list[FlowRouter] = []


def export() -> None:
    if restarts:
        restarts.pop().boot()
    for card in cards:
        card.send()


stream = Stream(export, 5)
cluster.owned_by(0)
for card in cards:
    card.to = [(S1, 0), (S1, 1)]
time.sleep(6)
for turn in range(3):
    if not CONTROL:
        restarts += cards[10 * turn : 10 * turn + 10]
    cluster.must("exporters", "move", S1, f"in{1 - turn % 2}")
    time.sleep(3)
stream.per_second = 0
cluster.judge()
