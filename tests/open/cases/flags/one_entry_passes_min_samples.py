"""Promise: an alert must rest on `min_samples` recent entries of comparable size (D9).
Trigger: with aggregators and `min_samples = 5`, twenty prefixes run at 0.7 of their limit, and each gets one count
of 1,000 times a usual entry.
Result: that one entry raises alerts. The control has no aggregators, and it raises none.
"""
import time
from flags_rig import CONTROL, Site, at, flow, host, run
from nodes import P, sleep

LIMIT = 2000


def case(root):
    site = Site(root, f"[detect]\npps = {LIMIT}\nmin_samples = 5", aggregators=0 if CONTROL else 2)
    site.capture(0, [p for n in range(20) for p in flow(host(n), 0.7 * LIMIT, 0, 7)])
    start = site.up().play()
    at(start + 1.9)
    assert not site.alerts(1), "the usual traffic was flagged"
    for n in range(20):
        at(start + 2 + n * 0.157)
        site.send(1, {P(n): 7 * LIMIT}, moment := time.time(), moment)
    sleep(1)
    alerts = [len(site.alerts(r)) for r in (0, 1)]
    return any(alerts), f"expected no alert for 20 single entries; got {alerts} at the two replicas"


run(case)
