#!/usr/bin/env python3
"""Promise I18: only one replica counts an exporter, also if it sends from two addresses.
Trigger: the router's one agent address is 0.0.0.0, and it sends the same datagrams to two replicas, each from the
nearest address.
Result: both replicas own it, and all of its traffic counts twice for good, with no report.
"""
import time

from inputs_site import CONTROL
from routers import AGENT, S1, S2, Cluster, Router

cluster = Cluster().begin()
router = Router(cluster, [(S1, 0), (S2, 1)], agent=AGENT if CONTROL else "0.0.0.0").start()
time.sleep(10)
print(cluster.run("status").stdout)
router.stop()
cluster.judge()
