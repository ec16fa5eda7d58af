"""Promise: a flood above the stated sure rate is flagged (P8, P9, D9).
Trigger: with `min_samples = 4`, a client publishes 100 times the limit for 20 s, in 100 equal counts with exact times.
Result: no alert comes, while status says `full`. The control leaves `min_samples` out.
"""
import time
from flags_rig import CONTROL, Site, at, run, said
from nodes import P, sleep

LIMIT = 10_000


def case(root):
    site = Site(root, f"[detect]\npps = {LIMIT}\n" + ("" if CONTROL else "min_samples = 4")).up()
    seen, start, taken = site.watch(1), time.time(), 0
    for step in range(100):
        at(moment := start + step * 0.2)
        taken += site.send(0, {P(1): 20 * LIMIT}, moment, moment, needed=False)
        start = max(start, time.time() - step * 0.2 - 0.05)  # A stall is not made up for.
    assert taken > 80, "the machine is too busy"
    sleep(1)
    full, sure, _ = said(seen)
    alerts = site.alerts(1)
    return (
        sure <= 100 * LIMIT and not alerts,
        (
            f"expected an alert for 20 s at {100 * LIMIT:,} pps; got {len(alerts)}; "
            f"status was full in {full:.0%} of the looks, with a sure rate of {sure:,.0f}"
        ),
    )


run(case)
