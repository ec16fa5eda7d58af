#!/usr/bin/env python3
"""Promise I19: a move waits out the 6 s after its owner's restart, and then takes place.
Trigger: `exporters move` is run just after the owner has restarted.
Result: the owner erases the order. The command says that the exporter "will move", and it never does.
"""
import signal
import time

from inputs_site import CONTROL
from routers import AGENT, S1, Cluster, Router, until, verdict

cluster = Cluster().begin()
router = Router(cluster, [(S1, 0)]).start()
cluster.owned_by(0)
router.to = [(S1, 0), (S1, 1)]
time.sleep(2)
cluster.end("replica", 0, signal.SIGKILL)
cluster.restart(0)
time.sleep(7 if CONTROL else 0)
done = cluster.run("exporters", "move", AGENT, "in1")
moved = until(lambda: 1 in cluster.owners(1), 10)
verdict(
    not moved,
    f"expected in1 to become the owner; the owner is in{cluster.owners(1)[0]}; the command said: {done.stdout.strip()}",
)
