"""Promise: if a flood's counts have long intervals, its alert waits for one of those before it ends (P8, D6).
Trigger: with aggregators, floods on busy prefixes come in counts of 10 s. One replica is cut off for a moment, so it
learns of
some floods from a list, and not from their rise.
Result: there those alerts end after 2 s, in the middle of the floods. The control has no cut.
"""
import threading
import time
from flags_rig import CONTROL, Site, at, background, flow, host, run, unix
from nodes import P

LIMIT, PREFIXES, GAP = 100, 100, 0.02


def case(root):
    site = Site(root, f"[detect]\npps = {LIMIT}\nwindow_ms = 200", replicas=3, aggregators=2)
    site.capture(1, [p for n in range(PREFIXES) for p in flow(host(n), 0.7 * LIMIT, 0, 20)])
    start = site.up().play() + 4
    at(start - 0.2)
    if not CONTROL:
        site.cut(to=("replica", 2))
        threading.Timer(0.5, site.heal).start()
    start = time.time()
    for n in range(PREFIXES):
        at(end := start + n * GAP)
        background(site.send, 0, {P(n): 10 * LIMIT * 10}, end - 10, end, False)
    at(start + 9)
    assert site.alerts(2), "no flood was flagged"
    lasted = [[round(unix(a["ended"]) - unix(a["started"]), 1) for a in site.alerts(r, active=False)] for r in (0, 2)]
    return (
        any(lasted),
        (
            f"expected no alert to end within 10 s; {len(lasted[0])} ended at replica 0, and {len(lasted[1])} of "
            f"{len(site.alerts(2))} at replica 2, after {lasted[1][:3]} s"
        ),
    )


run(case)
