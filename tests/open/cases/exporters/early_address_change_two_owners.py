#!/usr/bin/env python3
"""Promise I18 and I8: only one replica counts an exporter, and an agent may change its source address.
Trigger: the address changes within 5 s of when the owner first heard the router. Later the old one sends to a second
replica.
Result: both replicas own it, and all of its traffic counts twice for good.
"""
import time

from inputs_site import CONTROL
from routers import S1, S2, Cluster, Router

cluster = Cluster().begin()
router = Router(cluster, [(S2 if CONTROL else S1, 0)]).start()
time.sleep(2)
router.to = [(S2, 0)]
time.sleep(7)
router.to = [(S2, 0), (S1, 1)]
time.sleep(10)
print("owners:", cluster.owners(0), cluster.owners(1), "reported:", cluster.reported(time.monotonic() - 2))
router.stop()
cluster.judge()
