"""Promise: a group that sets no limit gives its `window_ms` to its members, whatever their limits are
(docs/detection.md).
Trigger: such a group has a window of 2 s, and [detect] limits UDP for each prefix. A member gets a burst of 100 ms at
three times that limit, which is 0.15 of it over the window.
Result: the burst is flagged. The control has the limit on all traffic, and the burst passes.
"""
from flags_rig import CONTROL, Site, at, flow, host, run
from nodes import P

LIMIT = 10_000


def case(root):
    limit = f"pps = {LIMIT}" if CONTROL else f'[[detect.limit]]\nmatch = {{ protocol = "udp" }}\npps = {LIMIT}'
    site = Site(root, f'[detect]\n{limit}\n[[group]]\nname = "bursty"\nprefixes = ["{P(1)}"]\nwindow_ms = 2000')
    site.capture(0, flow(host(0), 200, 0, 10) + flow(host(1), 3 * LIMIT, 1, 0.1) + flow(host(2), 3 * LIMIT, 1, 0.1))
    at(site.up().play() + 4)
    assert site.alerts(1, prefix=P(2)), "the burst outside the group was not flagged"
    rates = [round(a["peak"]["packets_per_s"]) for a in site.alerts(1, prefix=P(1))]
    return rates, f"expected no alert for 1,500 pps over the group's window; got alerts with the peaks {rates}"


run(case)
