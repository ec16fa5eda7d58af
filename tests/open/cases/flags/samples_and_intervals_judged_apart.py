"""Promise: status is weakened if twice the limit might not be flagged within `detect_within_ms` (P9, W6).
Trigger: `pps = 2650`, sFlow at 1 in 1,000 with a hold of 2 s, and `detect_within_ms = 20000`, ten times the hold.
Result: twice the limit, in evenly spaced samples, is flagged only after about 23 s, and status says `full`.
The control has a hold of 20 ms.
"""
import time
from flags_rig import CONTROL, Router, Site, host, run, said, unix
from nodes import P

LIMIT = 2650


def case(root):
    site = Site(root, f"[detect]\npps = {LIMIT}\ndetect_within_ms = 20000")
    router, usual = Router(site, 1000, f"exporter_hold_ms = {20 if CONTROL else 2000}"), {
        (host(n), 100): 1000 + n for n in range(10, 20)
    }
    seen = site.up().watch(1)
    router.steady(usual, 4)
    start = time.time()
    router.steady(usual | {(host(1), 100): 2 * LIMIT}, 30)
    full, _, causes = said(seen, start + 2, start + 20)
    delays = [round(unix(a["started"]) - start, 1) for a in site.alerts(1, prefix=P(1))]
    return (
        min(delays, default=99) > 21 and full > 0.7,
        (
            f"expected a flag within 20 s, or a weakened status; got flags after {delays} s; "
            f"status was full in {full:.0%} of the looks, causes {causes}"
        ),
    )


run(case)
