"""Promise: an alert names its ingresses, and the list is empty only at first, among over 128 floods (D15).
Trigger: 200 prefixes run at 0.4 of their limit. Ten other prefixes get a flood of 30 ms, one at a time.
Result: most of these alerts name no ingress, even after they have ended. In the control the 200 run at 0.1 of the
limit.
"""
from flags_rig import CONTROL, Site, at, flow, host, run

LIMIT = 1000


def case(root):
    site = Site(root, f"[detect]\npps = {LIMIT}")
    site.capture(0, [p for n in range(100, 300) for p in flow(host(n), (0.1 if CONTROL else 0.4) * LIMIT, 0, 6)])
    site.capture(
        1, flow(host(0), 100, 0, 12) + [p for n in range(1, 11) for p in flow(host(n), 2 * LIMIT, 1 + n * 0.413, 0.03)]
    )
    at(site.up().play() + 9)
    alerts = site.alerts(1)
    assert len(alerts) > 7, "the floods were not flagged"
    empty = sum(not a["ingresses"] for a in alerts)
    return empty > 1, f"expected each alert to name replica 1; {empty} of {len(alerts)} name no ingress"


run(case)
