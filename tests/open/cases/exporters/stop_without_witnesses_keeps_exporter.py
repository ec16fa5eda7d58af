#!/usr/bin/env python3
"""Promise I19: when the owner stops cleanly, its exporter passes to another replica that gets it.
Trigger: the owner is told to stop while two witnesses are paused for 7 s. It waits for them, saves its counts, and
exits with 0.
Result: it has tried the release only once, so it stays the owner, and nothing more is counted.
"""
import signal
import threading
import time

from inputs_site import CONTROL
from routers import S1, Cluster, Router, listeners, verdict

cluster = Cluster().begin(3, inputs=listeners(range(2)))
router = Router(cluster, [(S1, 0)]).start()
cluster.owned_by(0)
router.to = [(S1, 0), (S1, 1)]
time.sleep(4)
for i in range(0 if CONTROL else 2):
    cluster.nodes["witness", i].send_signal(signal.SIGSTOP)
    threading.Timer(7, cluster.nodes["witness", i].send_signal, [signal.SIGCONT]).start()
if cluster.end("replica", 0):
    verdict(False, "the owner said that its stop was not clean")
time.sleep(5)
first, since = cluster.sent, time.monotonic()
time.sleep(8)
router.stop()
cluster.judge(1, first, since)
