#!/usr/bin/env python3
"""Promise I18 and I19: one replica counts an exporter, and a clean stop neither loses nor doubles.
Trigger: healthy owners are retired as docs/deploy.md says, one after another. The router sends the same datagrams to
all.
Result: another replica takes the exporter before the owner has listed what it counted, so packets are lost or doubled.
"""
import time

from inputs_site import CONTROL
from routers import S1, Cluster, Router

cluster = Cluster().begin(5)
routers = [Router(cluster, [(S1, 4 - i % 3)], agent=f"10.255.0.{i + 1}").start(30) for i in range(12)]
time.sleep(1)
for router in routers:
    router.to = [*router.to, (S1, 0)]
time.sleep(6)
for i in (4, 3, 2):
    if CONTROL:
        cluster.end("replica", i)
    cluster.must("ingress", "retire", f"in{i}", "--no-reload")
    cluster.must("apply")
    time.sleep(2)
for router in routers:
    router.stop()
cluster.judge(0)
