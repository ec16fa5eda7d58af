"""Promise: 30 ms at the sure rate is flagged, or status says what stands in the way (P8, P9, W1).
Trigger: with `min_samples = 6`, one ingress captures 20 floods of 30 ms, each at ten times the limit and of 3,000
packets.
Result: most are not flagged, while status says `full` and states 1.15 times the limit. The control leaves
`min_samples` out.
"""
from flags_rig import CONTROL, Site, at, flow, host, run, said

LIMIT = 10_000


def case(root):
    site = Site(root, f"[detect]\npps = {LIMIT}\n" + ("" if CONTROL else "min_samples = 6"))
    site.capture(
        0,
        flow(host(0), 200, 0, 12) + [p for n in range(1, 21) for p in flow(host(n), 10 * LIMIT, 1 + n * 0.2007, 0.03)],
    )
    start, seen = site.up().play(), site.watch(1)
    at(start + 7)
    full, sure, _ = said(seen, start + 1)
    flagged = len({a["prefix"] for a in site.alerts(1)})
    return (
        sure <= 10 * LIMIT and flagged < 18,
        (
            f"expected 20 alerts for {10 * LIMIT:,} pps; got {flagged}; "
            f"status was full in {full:.0%} of the looks, with a sure rate of {sure:,.0f}"
        ),
    )


run(case)
