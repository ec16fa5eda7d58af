#!/usr/bin/env python3
"""Promise I18: only one replica counts an exporter, with up to 512 sub-agents, also if it sends from two addresses.
Trigger: routers whose 40 sub-agents started at different times get a second collector, by another address.
Result: for a while both replicas own them, and traffic counts twice.
"""
import time

from inputs_site import CONTROL
from routers import S1, S2, Cluster, Router

cluster = Cluster().begin()
cards = [
    Router(cluster, [(S1, 0)], uptime=100_000 + (0 if CONTROL else 10 * part), agent=f"10.255.0.{i + 1}", part=part)
    for place in range(40)
    for i in range(5)
    for part in [(place + 8 * i) % 40]
]
for turn in range(12):
    for card in cards:
        card.to = [(S1, 0), (S2, 1)] if turn >= 3 else card.to
        card.send()
        time.sleep(0.008)
print("owners:", cluster.owners(0), cluster.owners(1))
cluster.judge(may_lose=True)
