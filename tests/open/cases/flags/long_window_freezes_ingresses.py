"""Promise: an alert names the replicas that carried the most, each with its share of the whole flood so far (D15).
Trigger: the window is 10 s. A flood of four times the limit comes through replica 0 for 3 s, and then through
replica 1 for 12 s.
Result: the alert says that replica 0 carried all of it. The control has a window of 20 ms.
"""
from flags_rig import CONTROL, Site, at, flow, host, run

LIMIT = 2000


def case(root):
    site = Site(root, f"[detect]\npps = {LIMIT}\nwindow_ms = {20 if CONTROL else 10000}")
    site.capture(0, flow(host(0), 200, 0, 19) + flow(host(1), 4 * LIMIT, 1, 3))
    site.capture(1, flow(host(0), 200, 0, 19) + flow(host(1), 4 * LIMIT, 4, 12))
    at(site.up().play() + 17)
    shares = {one["replica"]: one["share"] for one in site.alerts(1)[-1]["ingresses"]}
    return shares.get(1, 0) < 0.5, f"expected the shares 0.2 for replica 0 and 0.8 for replica 1; got {shares}"


run(case)
