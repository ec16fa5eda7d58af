#!/usr/bin/env python3
"""Promise P9 and W10: an input that is not read is reported.
Trigger: the only replica that an [[input]] lists is retired, and the input stays in the cluster file.
Result: nobody reads the interface. `apply` and `check` accept that, and `status` calls detection full.
"""
import time

from inputs_site import CONTROL, mirror
from routers import VICTIM, Cluster, Stream, udp, until, verdict

cluster = Cluster()
tap = mirror()
cluster.begin(3, inputs='[[input]]\nreplicas = ["in2"]\ninterface = "mirror0"', rules="[detect]\npps = 300")
steps = [cluster.run("ingress", "retire", "in1" if CONTROL else "in2", "--no-reload"), cluster.run("apply")]
time.sleep(3)
Stream(lambda: tap.send(udp(VICTIM)), 3000)
flagged = bool(until(cluster.alerts, 6))
steps += [cluster.run("check"), cluster.run("status")]
print(*(step.stdout for step in steps))
is_told = any(step.returncode or "mirror0" in step.stdout for step in steps)
verdict(
    not flagged and not is_told,
    f"expected a flag for ten times the limit, or a word on mirror0; flagged: {flagged}, told: {is_told}",
)
