#!/usr/bin/env python3
"""Promise I18: only one replica counts an exporter, also if it sends from two addresses.
Trigger: the router's 32-bit uptime wraps, as it does every 49.7 days. Later it gets a second collector, by another
address.
Result: both replicas own it, and all of its traffic counts twice for good.
"""
import time

from inputs_site import CONTROL
from routers import S1, S2, Cluster, Router

cluster = Cluster().begin()
router = Router(cluster, [(S1, 0)], uptime=100_000 if CONTROL else 2**32 / 1000 - 2).start()
time.sleep(9)
router.to = [(S1, 0), (S2, 1)]
time.sleep(12)
print("owners:", cluster.owners(0), cluster.owners(1), "reported:", cluster.reported())
router.stop()
cluster.judge()
