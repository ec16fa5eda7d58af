#!/usr/bin/env python3
"""Promise I8 and W11: probes may share an agent address, and a replica reports samples that their owner does not get.
Trigger: two probes on one host, each with its own sub-agent and both calling their port 1, send to different replicas.
Result: the second probe is never counted, its flood is not flagged, and nothing is reported.
"""
import time

from inputs_site import CONTROL
from routers import S1, VICTIM, Cluster, Router, until, verdict

cluster = Cluster().begin(rules="[detect]\npps = 100")
first, second = Router(cluster, [(S1, 0)]), Router(cluster, [(S1, 1)], part=1)
if not CONTROL:
    second.ports = first.ports
first.start()
cluster.owned_by(0)
second.start()
time.sleep(5)
second.stop()
second.start(1000, VICTIM)
flagged = bool(until(cluster.alerts, 15))
reported = cluster.reported(time.monotonic() - 3)
print(cluster.run("status").stdout)
verdict(
    not flagged and not reported,
    (
        f"expected a flag or a cause for ten times the limit; flagged: {flagged}; "
        f"{cluster.total('192.0.2.0/24')[1]} of {second.stream.sent} packets count; reported: {reported}"
    ),
)
