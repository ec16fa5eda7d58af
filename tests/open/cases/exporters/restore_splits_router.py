#!/usr/bin/env python3
"""Promise I18, P8 and P11: one replica counts an exporter, and traffic under its limit is neither flagged nor banned.
Trigger: a backup is restored that is from before a router's restart, and from before it got its second collector.
Result: both replicas own the router for good. 70% of the limit is flagged and banned.
"""
import time

from inputs_site import CONTROL
from routers import S1, S2, VICTIM, Cluster, Router, give_up, until, verdict

cluster = Cluster().begin(rules='[detect]\npps = 1000\n[actions]\njson_lines = "bans.jsonl"\nactors = [0]')
router = Router(cluster, [(S1, 1)]).start()
cluster.owned_by(1)
cluster.must("backup", cluster.root / "early")
router.stop()
router.boot(90)
router.to = [(S1, 0)]
router.start()
cluster.owned_by(0)
time.sleep(2)
router.to = [(S1, 0), (S2, 1)]
time.sleep(3)
if 1 in cluster.owners(1):
    give_up("the router has two owners before the restore")
cluster.must("backup", cluster.root / "late")
cluster.must("restore", cluster.root / ("late" if CONTROL else "early"))
until(lambda: cluster.ready(0) and cluster.ready(1), 30) or give_up("the replicas did not come back")
time.sleep(8)
router.stop()
sent, last = 0, time.monotonic()
for _ in range(1000):
    time.sleep(max(0, last + 0.01 - time.monotonic()))
    last = max(last + 0.01, time.monotonic() - 0.5)  # After a stall it catches up, within the exporter's hold.
    for _ in range(7):
        router.send(VICTIM)
        sent += 1
bans, flagged = cluster.bans(), bool(cluster.alerts())
time.sleep(3)
counted = cluster.total("192.0.2.0/24")[1]
verdict(
    counted > sent or flagged or bool(bans),
    f"expected {sent} packets, no flag and no ban; got {counted}; flagged: {flagged}; bans: {bans}",
)
