#!/usr/bin/env python3
"""Promise P9 and Y5: a change of inputs takes effect at once, and weak detection is reported within 2 s.
Trigger: `apply` takes the listener from an owner, while the router sends the same datagrams to another replica.
Result: the owner keeps the exporter for 3 s. A flood of 2 s is not flagged, and no cause is reported meanwhile.
"""
import time

from inputs_site import CONTROL
from routers import S1, VICTIM, Cluster, Router, listeners, until, verdict

cluster = Cluster().begin(rules="[detect]\npps = 100")
router = Router(cluster, [(S1, 0)]).start()
cluster.owned_by(0)
router.to = [(S1, 0), (S1, 1)]
time.sleep(7)
cluster.edit(listeners([1 if CONTROL else 0]), "")
since = time.monotonic()
cluster.must("apply")
router.stop()
router.start(1000, VICTIM)
flagged, reported = bool(until(lambda: cluster.alerts(1), 2.3)), cluster.reported(since)
verdict(
    not flagged and not reported,
    f"expected a flag or a cause within 2 s of ten times the limit; flagged: {flagged}; reported: {reported}",
)
