"""Promise: `pps` in a limit on a kind is for each tracked prefix (D19, P8).
Trigger: a group lists a tracked /24, and also a /25 inside it. The /24 gets 1.8 times the limit, half in each /25.
Result: it is never flagged, and status says `full`. The control lists only the /24.
"""
from flags_rig import CONTROL, Site, at, flow, host, run, said
from nodes import P

LIMIT = 10_000


def case(root):
    prefixes = [P(1)] + ([] if CONTROL else ["10.0.1.128/25"])
    site = Site(
        root,
        (
            f'[[group]]\nname = "customer"\nprefixes = {prefixes}\n[[group.limit]]\nmatch = {{ protocol = "udp" }}\npps'
            f" = {LIMIT}"
        ),
    )
    site.capture(
        0, flow(host(0), 200, 0, 10) + flow(host(1, 7), 0.9 * LIMIT, 1, 3) + flow(host(1, 200), 0.9 * LIMIT, 1, 3)
    )
    start, seen = site.up().play(), site.watch(1)
    at(start + 5)
    alerts = [a["prefix"] for a in site.alerts(1)]
    return (
        not alerts,
        (
            f"expected an alert for 18,000 pps of UDP to {P(1)}; got {alerts}; status was full in"
            f" {said(seen, start + 1)[0]:.0%} of the looks"
        ),
    )


run(case)
