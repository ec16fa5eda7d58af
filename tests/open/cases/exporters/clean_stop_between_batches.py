#!/usr/bin/env python3
"""Promise I19: at a clean stop an exporter passes on at once, and nothing is lost if it sends the same datagrams to
both.
Trigger: the router sends a batch of flows to both replicas every 5 s, and the owner stops between two batches.
Result: the stopped replica stays the owner, and no later batch is counted.
"""
import time

from inputs_site import CONTROL
from routers import S1, Cluster, FlowRouter, give_up

cluster = Cluster().begin(3, "ipfix")
router = FlowRouter(cluster, [(S1, 0)])
router.send()
cluster.owned_by(0)
router.to = [(S1, 0), (S1, 1)]
for batch in range(5):
    began = time.monotonic()
    for _ in range(50):
        router.send()
    if batch == 1:
        time.sleep(4)
        if not CONTROL and cluster.end("replica", 0):
            give_up("the stop was not clean")
    time.sleep(max(0, began + 5 - time.monotonic()))
print("owners:", cluster.owners(1), "detection between batches:", cluster.detection(1))
cluster.judge()
