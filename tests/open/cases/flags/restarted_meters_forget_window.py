"""Promise: any one aggregator is enough, and a node that may miss a flood says so (P8, P9, D7).
Trigger: the window is 20 s, and a prefix gets 1.4 times its limit for 22 s. Halfway, the aggregators are restarted
one by one.
Result: no replica flags the flood, and status says `full`. The control restarts only one aggregator.
"""
import time
from flags_rig import CONTROL, Site, at, background, run, said
from nodes import P, sleep

LIMIT = 10_000


def case(root):
    site = Site(root, f"[detect]\npps = {LIMIT}\nwindow_ms = 20000", aggregators=2).up()
    seen, start, flood = site.watch(1), time.time(), background(site.steady, 0, {P(1): 1.4 * LIMIT}, 22, 0.1)
    for n, node in enumerate(site.nodes("aggregator")[: 1 if CONTROL else None]):
        at(start + 9 + 4 * n)
        site.kill(node, sig=15)
        site.start(node)
        assert site.ready(node)
    flood.join()
    sleep(2)
    full, sure, causes = said(seen, start + 13)
    alerts = [len(site.alerts(r)) for r in (0, 1)]
    return (
        not alerts[1] and sure <= 1.4 * LIMIT,
        (
            f"expected an alert for 14,000 pps at both replicas; got {alerts}; after the restarts status was full "
            f"in {full:.0%} of the looks, with a sure rate of {sure:,.0f}, causes {causes}"
        ),
    )


run(case)
