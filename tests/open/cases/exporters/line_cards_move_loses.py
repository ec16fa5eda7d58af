#!/usr/bin/env python3
"""Promise I19: nothing is lost when an exporter that has an uptime, and sends to one replica at a time, turns to
another.
Trigger: its two sub-agents started ten minutes apart.
Result: all that both sent in the three seconds after it turned is in no total.
"""
import time

from inputs_site import CONTROL
from routers import S1, Cluster, Router

cluster = Cluster().begin()
cards = [Router(cluster, [(S1, 0)], uptime=100_000 - (0 if CONTROL else 600 * i), part=i).start() for i in range(2)]
time.sleep(7)
for card in cards:
    card.stop()
for card in cards:
    card.to = [(S1, 1)]
    card.start()
cluster.owned_by(1)
time.sleep(3)
for card in cards:
    card.stop()
cluster.judge()
