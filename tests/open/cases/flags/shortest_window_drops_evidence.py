"""Promise: a window is rounded up to 5 ms, and a flood above the stated sure rate is flagged (D9, P9).
Trigger: `window_ms = 1`, and two ingresses each carry 0.7 of the limit for 68 s, in counts of 4 s that end in turns.
Result: it is never flagged, while status says `full` with a sure rate under 1.4 times the limit.
The control has `window_ms = 5`, which the manual says is the same.
"""
import time
from flags_rig import CONTROL, Site, background, run, said
from nodes import P

LIMIT = 10_000


def case(root):
    site = Site(root, f"[detect]\npps = {LIMIT}\nwindow_ms = {5 if CONTROL else 1}\ndetect_within_ms = 60000").up()
    seen, start = site.watch(1), time.time() - 3.5
    for sender in [background(site.steady, n, {P(1): 0.7 * LIMIT}, 68, 4, start + 2 * n) for n in (0, 1)]:
        sender.join()
    full, sure, _ = said(seen, start + 6)
    alerts = site.alerts(1)
    return (
        not alerts and sure <= 1.4 * LIMIT,
        (
            f"expected an alert for 68 s at 14,000 pps; got {len(alerts)}; "
            f"status was full in {full:.0%} of the looks, with a sure rate of {sure:,.0f}"
        ),
    )


run(case)
