"""docs/detection.md: an alert ends only when the rate is proved to be under the limit.

A steady flood of ten times the limit is reported in one flow record every ten seconds. The ingress's datagrams are lost
for 0.2 s, just as a record comes. The alert ends, while detection is called full. With --control the cut falls between
two records, and the alert stays.
"""

from routed_site import CONTROL, FlowRouter, Site, now, run, sleep, until
from kit import Net

RULES = "[detect]\npps = 10000\ndetect_within_ms = 60000\n"


def main(root):
    router, net = FlowRouter(1, 0, timeout_s=10), Net()
    site = Site(root, RULES, [router], aggregators="127.1.0.1").up()
    flood = router.add("10.0.1.7", 100_000)
    assert until(lambda: site.alerts(1) or sleep(0.1), 15), "the flood is not flagged"
    sleep(1)
    due = router.cache[flood][0] + 0.95 * router.timeout_s
    sleep(due - router.clock() - (3 if CONTROL else 0.08))
    net.set("cut", [f"ip saddr {site.host(('replica', 0))} meta l4proto udp"])
    cut = now()
    sleep(0.18)
    net.set("cut", [])
    healed, calm = now(), []
    while now() < healed + 20:
        if not site.get("alerts", 1)["active"]:
            calm.append((now(), site.get("status", 1)["detection"]["state"]))
        sleep(0.1)
    packets = site.get("totals?prefix=10.0.1.0/24")["totals"][0]["packets"]
    assert packets > 2_500_000, f"only {packets} packets were counted"
    states = sorted({state for _, state in calm})
    got = f"it had none for {calm[-1][0] - calm[0][0]:.1f} s, with detection {states}" if calm else "it did"
    return calm, f"expected replica 1 to keep the flood's alert through a cut of {healed - cut:.2f} s; {got}"


run(main)
