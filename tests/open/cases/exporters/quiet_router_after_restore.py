#!/usr/bin/env python3
"""Promise I18: only one replica counts an exporter.
Trigger: a backup with no owners is restored, and the witnesses start 3 s later. The router's next batch comes when
all is well.
Result: the old owner still counts by its folder's list, while the other replica becomes the owner. The batch counts
twice.
"""
import shutil
import signal
import time

from inputs_site import CONTROL
from routers import Cluster, FlowRouter, give_up, until

cluster = Cluster().begin(2, "ipfix")
routers = [FlowRouter(cluster, [(f"127.0.1.{i + 1}", 0)]) for i in range(4)]
for router in routers:
    router.send()
cluster.owned_by(0)
time.sleep(2)
for i in range(3):
    cluster.end("witness", i, signal.SIGKILL)
if not CONTROL:
    for i in range(3):
        shutil.rmtree(cluster.folder("witness", i))
    cluster.must("backup", cluster.root / "backup")
    cluster.must("restore", cluster.root / "backup")
time.sleep(3)
for i in range(3):
    cluster.spawn("witness", i)
until(lambda: cluster.ready(0) and cluster.ready(1), 30) or give_up("the replicas did not come back")
time.sleep(8)
first = cluster.sent
for router in routers:
    router.to.append((router.to[0][0], 1))
    for _ in range(50):
        router.send()
    time.sleep(0.3)
time.sleep(2)
cluster.judge(1, first)
