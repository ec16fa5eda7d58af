#!/usr/bin/env python3
"""Promise W11: a replica reports sflow_shared if it gets ports that the owner lacks, usually within 2 s.
Trigger: one of a router's two ports is given another collector.
Result: that port is not counted, its flood is not flagged, and for a minute nothing is reported.
"""
import time

from inputs_site import CONTROL
from routers import S1, VICTIM, Cluster, Router, until, verdict

cluster = Cluster().begin(rules="[detect]\npps = 100")
old, new = Router(cluster, [(S1, 0)]), Router(cluster, [(S1, 1)])
old.ports = new.ports = (2, 2, 99)
for _ in range(0 if CONTROL else 50):
    old.send()
old.ports = (1, 1, 99)
old.start()
cluster.owned_by(0)
new.start()
time.sleep(4)
new.stop()
new.start(1000, VICTIM)
flagged = bool(until(cluster.alerts, 20))
reported = cluster.reported(time.monotonic() - 2)
verdict(
    not flagged and not reported,
    (
        f"expected a flag or a cause for ten times the limit; flagged: {flagged}; "
        f"{cluster.total('192.0.2.0/24')[1]} of {new.stream.sent} packets count; reported: {reported}"
    ),
)
