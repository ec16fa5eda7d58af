#!/usr/bin/env python3
"""Promise I19: an exporter passes on about 3 s after it stops sending to its owner, and what is not counted is
reported.
Trigger: an owner's host dies, and its listener is taken out of the cluster file. It comes back with an empty folder.
Result: it runs and never releases the exporter. Nothing is counted, and no cause says so.
"""
import shutil
import signal
import time

from inputs_site import CONTROL
from routers import S1, VICTIM, Cluster, Router, listeners

cluster = Cluster().begin()
router = Router(cluster, [(S1, 1)]).start()
cluster.owned_by(1)
router.to = [(S1, 0), (S1, 1)]
time.sleep(4)
cluster.end("replica", 1, signal.SIGKILL)
cluster.edit(listeners([1]), "")
cluster.must("apply")
if not CONTROL:
    shutil.rmtree(cluster.folder("replica", 1))
cluster.restart(1)
time.sleep(8)
first, since = cluster.sent, time.monotonic()
time.sleep(10)
status = cluster.run("status")
print(status.stdout, "status exits with", status.returncode)
router.stop()
router.start(50, VICTIM)
cluster.judge(0, first, since)
