#!/usr/bin/env python3
"""Promise I19: nothing is lost when an exporter that has an uptime, and sends to one replica at a time, turns to
another.
Trigger: that replica got copies of its datagrams until a few seconds before.
Result: what it sent just after it turned is in no total.
"""
import time

from inputs_site import CONTROL
from routers import S1, Cluster, Router

cluster = Cluster().begin()
router = Router(cluster, [(S1, 0)]).start()
time.sleep(7)
if not CONTROL:
    router.to = [(S1, 0), (S1, 1)]
time.sleep(0.1)
router.to = [(S1, 0)]
time.sleep(8.5)
router.to = [(S1, 1)]
cluster.owned_by(1)
time.sleep(3)
router.stop()
cluster.judge()
