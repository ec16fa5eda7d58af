"""Promise: status says `host_limits` if anything weakens those limits, and gives no sure multiple with samples (P9,
W8).
Trigger: a group has `host_pps`, and the only input is sFlow with the default hold. The usual traffic goes to other
prefixes.
Result: `detector_host_sure_percent` is 115, and `host_limits` is not reported. 30 ms at ten times the limit is not
flagged.
In the control the usual traffic goes to the group.
"""
from flags_rig import CONTROL, LATE, Router, Site, host, run
from nodes import P

LIMIT = 1_000_000


def case(root):
    site = Site(root, f'[[group]]\nname = "servers"\nprefixes = ["{P(1)}"]\nhost_pps = {LIMIT}')
    router, usual, looks = Router(site, 500), {(host(1 if CONTROL else 0, 9), 100): 20_000}, []
    site.up()
    router.steady(usual, 3)
    for _ in range(20):
        router.steady(usual, 0.25)
        looks.append(site.status(("replica", 1)))
    sure = sorted(look["metrics"]["detector_host_sure_percent"] or float("inf") for look in looks)[10]
    causes = sorted({cause for look in looks for cause in look["detection"]["causes"]} - LATE)
    router.send([(host(1), 100)] * round(10 * LIMIT * 0.03 / router.rate))
    router.steady(usual, 2)
    assert site.read(1, [P(1)])[1][P(1)][1] >= 300_000, "the flood was not counted"
    alerts = site.alerts(1)
    return (
        not alerts and sure <= 1000,
        (
            f"expected an alert at 1,000% of the limit, or no sure multiple; got {len(alerts)} alerts; "
            f"the sure percentage was {sure}, causes {causes}"
        ),
    )


run(case)
