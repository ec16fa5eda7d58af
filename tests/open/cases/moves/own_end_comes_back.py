"""I11, I12: a move never counts anything twice, and a standby serves a router that sends in batches.

Trigger: a router sends batches of sFlow, some seconds apart, to its owner and its standby. It has a port and numbers of
its own for each. The owner is restarted cleanly three times, and the second stop comes before it has counted a batch.
Result: a batch counts twice at each later restart, and nothing reports it.
With --control one more batch comes before the second stop.
"""

import time

from fleet import Sflow, declare, listeners
from inputs_site import CONTROL, Site, give_up, until, verdict

site = Site()
exporter = declare("edge", "127.1.0.1", "sflow", owner=0, standby=1, timeout_ms=10000)
rules = "[detect]\npps = 100000\ndetect_within_ms = 20000"
site.init([f"10.0.{i}.0/24" for i in range(10)], rules, listeners(2, ("sflow",)) + exporter, replicas=2)
site.start()
collectors = [Sflow("127.1.0.1", to=(replica,)) for replica in (0, 1)]
collectors[0].number = 50_000
batches = []


def batch() -> None:
    """Each has a prefix of its own."""
    net = f"10.0.{len(batches)}"
    for one in collectors:
        one.send(f"{net}.9", 70)
    batches.append(f"{net}.0/24")
    time.sleep(4)


batch()
for restart in range(3):
    if restart == 2 or (restart == 1 and CONTROL):
        batch()
    owner = site.nodes.pop(("replica", 0))
    owner.terminate()
    if owner.wait(40):
        give_up("the owner did not stop cleanly")
    batch()
    site.spawn("replica", 0)
    if not until(site.ready, 20):
        give_up("the owner did not return")
    time.sleep(0.5)
    batch()
totals = [site.total(prefix)[1] for prefix in batches]
verdict(max(totals) > 70, f"expected at most 70 packets of each batch; got {totals}")
