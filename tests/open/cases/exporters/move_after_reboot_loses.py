#!/usr/bin/env python3
"""Promise I19: nothing is lost when an exporter that has an uptime, and sends to one replica at a time, turns to
another.
Trigger: the router has restarted at some time since its owner started.
Result: all that it sent in the three seconds after it turned is in no total.
"""
import time

from inputs_site import CONTROL
from routers import S1, Cluster, Router

cluster = Cluster().begin()
router = Router(cluster, [(S1, 0)]).start()
time.sleep(2)
router.stop()
if not CONTROL:
    router.boot(90)
router.start()
time.sleep(8)
router.to = [(S1, 1)]
cluster.owned_by(1)
time.sleep(3)
router.stop()
cluster.judge()
