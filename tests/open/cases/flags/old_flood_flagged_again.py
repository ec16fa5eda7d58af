"""Promise: traffic under its limit is not flagged, and no flag comes a second after its traffic (P8, D3, D5).
Trigger: a cluster with aggregators has one ingress with a capture and one with sFlow. The first carries a flood of
one second.
Fifteen seconds later, when the alert has ended, the second gets one sample for the same prefix.
Result: that sample raises a new alert at every replica. In the control the sample is for another prefix.
"""
from flags_rig import CONTROL, Router, Site, flow, host, run, unix

LIMIT = 10_000


def case(root):
    site = Site(root, f"[detect]\npps = {LIMIT}", aggregators=2)
    router, usual = Router(site, 100), {(host(0), 100): 2000}
    site.capture(1, flow(host(1), 200, 0, 30) + flow(host(1), 25 * LIMIT, 6, 1))
    start = site.up().play()
    router.steady(usual, 22.8)
    assert site.alerts() and not site.alerts(active=True), site.alerts()
    router.send([(host(2 if CONTROL else 1), 100)])
    router.steady(usual, 2)
    late = [
        (r, round(after, 1), round(a["rate"]["packets_per_s"]))
        for r in (0, 1)
        for a in site.alerts(r)
        if (after := unix(a["started"]) - start - 7) > 2
    ]
    return late, f"expected no alert for 200 pps and one sample; got (replica, seconds after the flood, pps) {late}"


run(case)
