#!/usr/bin/env python3
"""Promise I9: where a router samples in both directions, a prefix counts the direction that has more samples.
Trigger: every sample shows its direction, but departures name the bundle, and not its member, as their port of arrival.
Result: all traffic counts twice, and 70% of the limit is flagged.
"""
import time

from inputs_site import CONTROL
from routers import S1, VICTIM, Cluster, Router, Stream, until, verdict

cluster = Cluster().begin(1, rules="[detect]\npps = 3000")
arrivals, departures = Router(cluster, [(S1, 0)]), Router(cluster, [(S1, 0)], part=1)
arrivals.ports, departures.ports = (1, 1, 2), (2, 1 if CONTROL else 100, 2)
stream = Stream(lambda: (arrivals.send(VICTIM, 3), departures.send(VICTIM, 3)), 700)
flagged = bool(until(cluster.alerts, 15))
print(cluster.run("status").stdout)
stream.per_second = 0
time.sleep(2)
share = cluster.total("192.0.2.0/24")[1] / (3 * stream.sent)
verdict(
    share > 1.05 or flagged,
    f"expected the traffic once and no flag; got {share:.2f} times the traffic, and {'a' if flagged else 'no'} flag",
)
