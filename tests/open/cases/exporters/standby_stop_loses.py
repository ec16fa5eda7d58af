#!/usr/bin/env python3
"""Promise S8 and I19: a clean stop saves what a replica holds, and nothing is lost when a router turns to another
replica.
Trigger: a router turns to a second replica, which is stopped cleanly 2 s later. The router then turns back.
Result: the replica exits with 0, and those 2 s are in no total.
"""
import time

from inputs_site import CONTROL
from routers import S1, Cluster, Router, verdict

cluster = Cluster().begin()
router = Router(cluster, [(S1, 0)]).start()
time.sleep(7)
router.to = [(S1, 0 if CONTROL else 1)]
time.sleep(2)
router.stop()
if cluster.end("replica", 1):
    verdict(False, "the replica said that its stop was not clean")
time.sleep(3)
router.to = [(S1, 0)]
router.start()
time.sleep(4)
router.stop()
cluster.judge(0)
