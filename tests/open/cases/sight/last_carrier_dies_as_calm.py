"""docs/detection.md: if a flood's ingresses go unheard, its alert ends without proof, and has `lost_sight`.

A flood of 200 times the limit enters by one ingress for 8 s. It then goes on through another alone, at three times the
limit, and that ingress is killed. The alert ends as calm. With --control the first part is as small as the second, and
the alert has `lost_sight`.
"""

from sight_site import CONTROL, SflowRouter, Site, endings, run, sleep, until

RULES = "[detect]\npps = 10000\ndetect_within_ms = 10000\n"
PREFIX = "10.0.1.0/24"


def main(root):
    first, second = SflowRouter(1, 1, sampling=1000), SflowRouter(2, 2)
    site = Site(root, RULES, [first, second], aggregators="127.1.0.1").up()
    large = first.add("10.0.1.7", 30_000 if CONTROL else 2_000_000)
    sleep(7)
    second.add("10.0.1.7", 30_000)
    sleep(1)
    first.streams.remove(large)
    sleep(10)
    assert endings(site, PREFIX, 0) == ["active"], site.alerts()
    site.kill(("replica", 2))
    until(lambda: "active" not in endings(site, PREFIX, 0) or sleep(0.2), 20)
    got = endings(site, PREFIX, 0)
    return "calm" in got, f"expected no end as calm when the flood's only ingress dies; the alert is {got}"


run(main)
