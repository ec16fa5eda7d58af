#!/usr/bin/env python3
"""Promise I21: routers may share an agent address, and a replica takes 16,384 sFlow exporters.
Trigger: 1,500 senders have one agent address. Then eight routers with addresses of their own begin.
Result: the shared address fills its cell, and that keeps the other routers from ever getting an owner.
"""
import time

from inputs_site import CONTROL
from routers import AGENT, S1, VICTIM, Cluster, Router

cluster = Cluster().begin()
for i in range(1500):
    Router(
        cluster,
        [(f"127.1.{i >> 8}.{i & 255}", 0)],
        uptime=1000 + 10 * i,
        agent=f"10.254.{i >> 8}.{i & 255}" if CONTROL else AGENT,
    ).send(VICTIM)
    time.sleep(0.004)
time.sleep(5)
routers = [Router(cluster, [(S1, 0)], agent=f"10.255.1.{i}").start(10) for i in range(8)]
time.sleep(15)
for router in routers:
    router.stop()
print(
    cluster.total("192.0.2.0/24")[1],
    "of the 1500 count;",
    [line for line in cluster.get("status")["problems"] if "owner" in line][:1],
)
cluster.judge(0)
