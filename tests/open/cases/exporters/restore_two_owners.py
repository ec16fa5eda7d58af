#!/usr/bin/env python3
"""Promise I18: only one replica counts an exporter.
Trigger: all three witnesses lose their folders. A backup of a replica is restored, and the witnesses start 8 s later.
Result: the old owner counts by its folder's list. The other replica then becomes the owner, and counts the same
samples.
"""
import shutil
import signal
import time

from inputs_site import CONTROL
from routers import S1, Cluster, Router, give_up, until

cluster = Cluster().begin()
routers = [Router(cluster, [(S1, i % 2)], agent=f"10.255.0.{i + 1}").start(10) for i in range(8)]
time.sleep(2)
for router in routers:
    router.to = [(S1, 0), (S1, 1)]
time.sleep(3)
for i in range(3):
    cluster.end("witness", i, signal.SIGKILL)
if CONTROL:
    for i in range(2):
        cluster.end("replica", i, signal.SIGKILL)
        cluster.spawn("replica", i)
else:
    for i in range(3):
        shutil.rmtree(cluster.folder("witness", i))
    cluster.must("backup", cluster.root / "backup")
    cluster.must("restore", cluster.root / "backup")
time.sleep(2)
first = cluster.sent
time.sleep(6)
for i in range(3):
    cluster.spawn("witness", i)
until(lambda: cluster.ready(0) and cluster.ready(1), 30) or give_up("the replicas did not come back")
time.sleep(4)
for router in routers:
    router.stop()
cluster.judge(1, first, may_lose=True)
