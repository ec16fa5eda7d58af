#!/usr/bin/env python3
"""Promise I20 and K1: a forced exporter is counted by its new owner, and a restore loses only what was saved after
the backup.
Trigger: a backup is taken, the owner dies, its exporter is forced to another replica, and the backup is restored.
Result: the dead replica is the owner again, and nothing is counted after the restore.
"""
import signal
import time

from inputs_site import CONTROL
from routers import AGENT, S1, VICTIM, Cluster, Router, give_up, listeners, until

cluster = Cluster().begin(3, inputs=listeners([1, 2]))
router = Router(cluster, [(S1, 2)]).start()
cluster.owned_by(2)
cluster.must("backup", cluster.root / "before")
cluster.end("replica", 2, signal.SIGKILL)
router.to = [(S1, 1)]
time.sleep(4)
cluster.must("exporters", "move", AGENT, "in1", "--force")
cluster.must("backup", cluster.root / "after")
print(cluster.must("restore", cluster.root / ("after" if CONTROL else "before")))
until(lambda: cluster.ready(1), 30) or give_up("the replica did not come back")
time.sleep(7)
first, since = cluster.sent, time.monotonic()
time.sleep(8)
router.stop()
router.start(50, VICTIM)
cluster.judge(1, first, since)
