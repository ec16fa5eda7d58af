"""Promise: a flood at the stated sure rate is flagged (P9, W1, W6).
Trigger: the window is 2 s, and counts have intervals of 125 ms. A hundred floods at the sure rate each last a little
over a window.
Result: about 12 are never flagged, while status says `full`. The control has intervals of 25 ms.
"""
import time
from flags_rig import CONTROL, Site, at, background, run, said
from nodes import P, sleep

INTERVAL, LENGTH, FLOODS = 0.025 if CONTROL else 0.125, 2.01, 100


def case(root):
    site = Site(root, "[detect]\npps = 100000\nwindow_ms = 2000").up()
    seen, start = site.watch(1), time.time()
    site.steady(0, {P(0): 100}, 5, INTERVAL, needed=False)
    full, sure, _ = said(seen, start + 2)
    assert sure < float("inf"), "the replica was blind"
    start, calls = time.time(), []
    for step in range(round(6.5 / INTERVAL)):
        first, last = start + step * INTERVAL, start + (step + 1) * INTERVAL
        shared = {P(1 + n): min(last, start + n / 25 + LENGTH) - max(first, start + n / 25) for n in range(FLOODS)}
        at(last)
        calls.append(
            background(site.send, 0, {P(0): 1} | {p: 1.005 * sure * s for p, s in shared.items() if s > 0}, first, last)
        )
    sleep(1.5)
    flagged = len({a["prefix"] for a in site.alerts(1)})
    return (
        flagged < FLOODS - 2,
        (
            f"expected {FLOODS} alerts at the sure rate of {sure:,.0f} pps; got {flagged}; "
            f"status was full in {full:.0%} of the looks"
        ),
    )


run(case)
