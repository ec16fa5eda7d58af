#!/usr/bin/env python3
"""Promise W11: an exporter that stops sending is reported as sflow_silent.
Trigger: a second replica that got the exporter too was stopped cleanly some time before.
Result: the owner releases the silent exporter to the stopped replica, and then reports nothing.
"""
import time

from inputs_site import CONTROL
from routers import S1, Cluster, Router, listeners, verdict

cluster = Cluster().begin(3, inputs=listeners(range(2)).replace("sflow =", f'exporters = ["{S1}"]\nsflow ='))
router = Router(cluster, [(S1, 0)]).start()
cluster.owned_by(0)
router.to = [(S1, 0), (S1, 1)]
time.sleep(3)
if not CONTROL:
    cluster.end("replica", 1)
time.sleep(4)
router.stop()
time.sleep(6)
since = time.monotonic()
time.sleep(5)
print(cluster.detection(0))
reported = cluster.reported(since)
verdict(
    not reported,
    f"expected a cause for a router that has been silent for 6 to 11 s; reported: {', '.join(reported) or 'nothing'}",
)
