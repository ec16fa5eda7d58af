"""docs/detection.md: an alert ends on proof that the rate is under the limit, or else it has `lost_sight`.

A steady flood of ten times the limit is reported by one router's flow records, with a timeout of 10 s. That router's
datagrams then stop coming. The alert ends as calm. With --control the replica that counts the router is killed instead,
and the alert has `lost_sight`.
"""

from sight_site import CONTROL, FlowRouter, Site, endings, now, run, sleep, until

RULES = "[detect]\npps = 10000\ndetect_within_ms = 60000\n"
PREFIX = "10.0.1.0/24"


def main(root):
    router = FlowRouter(1, 2, timeout_s=10)
    site = Site(root, RULES, [router], aggregators="127.1.0.1").up()
    router.add("10.0.1.7", 100_000)
    assert until(lambda: site.alerts() or sleep(0.1), 15), "the flood is not flagged"
    sleep(5)
    if CONTROL:
        site.kill(("replica", 2))
    router.is_heard, cut = False, now()
    until(lambda: "active" not in endings(site, PREFIX, 0) or sleep(0.2), 30)
    got, took = endings(site, PREFIX, 0), now() - cut
    state = site.get("status")["detection"]["state"]
    return "calm" in got, (
        f"expected no end as calm while the flood's only router is unheard; after {took:.1f} s the alert is {got},"
        f" with detection {state}"
    )


run(main)
