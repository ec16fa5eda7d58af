#!/usr/bin/env python3
"""Promise I18: only one replica counts an exporter.
Trigger: after a power cut, all three witnesses have empty folders. All nodes start, and the operator runs accept-loss.
Result: the old owner has counted by its folder's list. The other replica becomes the owner, and counts the same
samples.
"""
import shutil
import signal
import time

from inputs_site import CONTROL
from routers import S1, Cluster, Router, give_up, until

cluster = Cluster().begin()
routers = [Router(cluster, [(S1, i % 2)], agent=f"10.255.0.{i + 1}").start(15) for i in range(8)]
time.sleep(2)
for router in routers:
    router.to = [(S1, 0), (S1, 1)]
time.sleep(3)
nodes = list(cluster.nodes)
cluster.stop(signal.SIGKILL)
for i in range(0 if CONTROL else 3):
    shutil.rmtree(cluster.folder("witness", i))
for node in nodes:
    cluster.spawn(*node)
time.sleep(3)
first = cluster.sent
time.sleep(6)
if not CONTROL:
    print(cluster.must("accept-loss"))
until(lambda: cluster.ready(0) and cluster.ready(1), 15) or give_up(cluster.run("status").stdout)
time.sleep(4)
for router in routers:
    router.stop()
cluster.judge(1, first, may_lose=True)
