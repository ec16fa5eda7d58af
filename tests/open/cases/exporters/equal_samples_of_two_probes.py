#!/usr/bin/env python3
"""Promise I7 and I8: each flow sample counts, and probes may share an agent address.
Trigger: two probes with their own sub-agents start together, and each watches a member of a bundle. A flood's
packets are all alike.
Result: one probe's samples pass for copies of the other's. Half of the flood counts, and it is not flagged.
"""
import time

from inputs_site import CONTROL
from routers import S1, VICTIM, Cluster, Router, Stream, until, verdict

cluster = Cluster().begin(1, rules="[detect]\npps = 3000")
probes = [Router(cluster, [(S1, 0)], part=i) for i in range(2)]
if not CONTROL:
    probes[1].ports = probes[0].ports
stream = Stream(lambda: [probe.send(VICTIM, 5) for probe in probes], 500)
flagged = bool(until(cluster.alerts, 15))
stream.per_second = 0
reported = cluster.reported()
time.sleep(2)
share = cluster.total("192.0.2.0/24")[1] / (10 * stream.sent)
verdict(
    share < 0.98,
    (
        f"expected all of a flood of 1.7 times the limit; got {share:.2f} of it, and {'a' if flagged else 'no'} flag;"
        f" reported: {reported}"
    ),
)
