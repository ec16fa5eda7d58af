#!/usr/bin/env python3
"""Promise P8 and I14: a flood in flow records is flagged when the records come.
Trigger: a router sends a batch every 5 s to two replicas. The one that is not its owner stops cleanly.
Result: the owner releases the exporter in every pause and takes it back after every batch, so no flood is ever flagged.
"""
import time

from inputs_site import CONTROL
from routers import S1, VICTIM, Cluster, FlowRouter, listeners, until, verdict

cluster = Cluster().begin(3, inputs=listeners(range(2), "ipfix"), rules="[detect]\npps = 1000")
router = FlowRouter(cluster, [(S1, 0)])
router.send()
cluster.owned_by(0)
router.to = [(S1, 0), (S1, 1)]
flagged = False
for batch in range(9):
    began = time.monotonic()
    for _ in range(10):
        router.send(VICTIM, 10_000 if batch >= 4 else 1, 5)
    if batch == 2 and not CONTROL:
        time.sleep(1.4)
        cluster.end("replica", 1)
    flagged = bool(until(cluster.alerts, began + 5 - time.monotonic()))
    if flagged:
        break
print(cluster.total("192.0.2.0/24"), cluster.detection())
verdict(
    not flagged,
    (
        f"expected a flag for 20 times the limit, over 25 s; got {'one' if flagged else 'none'}; reported:"
        f" {cluster.reported()}"
    ),
)
