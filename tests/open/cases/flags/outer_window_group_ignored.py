"""Promise: a group that sets no limit gives its `window_ms` to its members, whatever their limits are
(docs/detection.md).
Trigger: such a group gives a /16 a window of 2 s. A group inside it sets only `pps`. Its member gets a burst of 100 ms
at three times that limit, which is 0.15 of it over the window.
Result: the burst is flagged. The control nests the two groups the other way round, and the burst passes.
"""
from flags_rig import CONTROL, Site, at, flow, host, run
from nodes import P

LIMIT = 10_000


def case(root):
    of_window, of_limit = (P(1), "10.0.0.0/16") if CONTROL else ("10.0.0.0/16", P(1))
    site = Site(
        root,
        (
            f'[detect]\npps = {LIMIT}\n[[group]]\nname = "bursty"\nprefixes = ["{of_window}"]\nwindow_ms = 2000\n'
            f'[[group]]\nname = "customer"\nprefixes = ["{of_limit}"]\npps = {LIMIT}'
        ),
    )
    site.capture(0, flow(host(0), 200, 0, 10) + flow(host(1), 3 * LIMIT, 1, 0.1) + flow(host(300), 3 * LIMIT, 1, 0.1))
    at(site.up().play() + 4)
    assert site.alerts(1, prefix=P(300)), "the burst outside the groups was not flagged"
    rates = [round(a["peak"]["packets_per_s"]) for a in site.alerts(1, prefix=P(1))]
    return rates, f"expected no alert for 1,500 pps over the group's window; got alerts with the peaks {rates}"


run(case)
