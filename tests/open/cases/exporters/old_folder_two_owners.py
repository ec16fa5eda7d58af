#!/usr/bin/env python3
"""Promise P5 and I18: a restart is safe with any disk, and only one replica counts an exporter.
Trigger: an exporter is moved. Its old owner returns with a copy of its folder from before, while the witnesses are
away.
Result: both replicas count it. The totals are doubled, and 70% of the limit is flagged.
"""
import shutil
import time

from inputs_site import CONTROL
from routers import AGENT, S1, VICTIM, Cluster, Router, give_up, until, verdict

cluster = Cluster().begin(rules="[detect]\npps = 1000")
router = Router(cluster, [(S1, 0)]).start()
cluster.owned_by(0)
time.sleep(2)
shutil.copytree(cluster.folder("replica", 0), cluster.root / "copy")
router.to = [(S1, 0), (S1, 1)]
time.sleep(2)
cluster.must("exporters", "move", AGENT, "in1")
cluster.end("replica", 0)
if not CONTROL:
    shutil.rmtree(cluster.folder("replica", 0))
    shutil.copytree(cluster.root / "copy", cluster.folder("replica", 0))
for i in range(2):
    cluster.end("witness", i)
cluster.spawn("replica", 0)
router.stop()
router.start(700, VICTIM)
flagged = bool(until(lambda: cluster.alerts(1), 12))
router.stop()
for i in range(2):
    cluster.spawn("witness", i)
until(lambda: cluster.ready(0), 30) or give_up("the replica did not come back")
time.sleep(4)
sent, counted = router.stream.sent, cluster.total("192.0.2.0/24")[1]
verdict(
    counted > sent or flagged,
    f"expected {sent} packets and no flag; got {counted}, and {'a' if flagged else 'no'} flag",
)
