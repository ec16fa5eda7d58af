#!/usr/bin/env python3
"""Promise I18 and I19: a new exporter's counts are held until the witnesses answer, and samples that are left out
are reported.
Trigger: a replica is cut off for 6 s. A new router sends to it for 4 s, and then turns to another replica.
Result: the first replica throws away what only it has had, and after that nobody reports a loss.
"""
import time

from inputs_site import CONTROL
from routers import S1, S2, VICTIM, Cluster, Router, listeners

cluster = Cluster().begin(3, inputs=listeners([1, 2]))
steady = [Router(cluster, [(S2, i)], agent=f"10.255.1.{i}").start(20, VICTIM) for i in (1, 2)]
cluster.owned_by(2)
cluster.cut(2)
router = Router(cluster, [(S1, 2)]).start()
time.sleep(4)
if not CONTROL:
    router.to = [(S1, 1)]
time.sleep(2)
cluster.heal()
time.sleep(3)
since = time.monotonic()
time.sleep(4)
print(
    "reported after the cut:", cluster.reported(since), "left to the owner:", cluster.metric("sflow_left_to_owner", 2)
)
router.stop()
cluster.judge()
