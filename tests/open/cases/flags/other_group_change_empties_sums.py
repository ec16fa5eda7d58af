"""Promise: a flood over a sum's limit is flagged, or status says why not (P8, P9, D10).
Trigger: a sum has a window of 10 s, and gets 1.5 times its limit for 11 s. Halfway, `apply` adds a prefix to another
group.
Result: the flood is never flagged, and status says `full`. The control changes the other group's limit instead.
"""
from flags_rig import CONTROL, Site, background, run, said
from nodes import P, sleep

LIMIT = 10_000


def rules(others, limit):
    return (
        f'[detect]\nwindow_ms = 10000\n[[group]]\nname = "victim"\nprefixes = ["{P(1)}"]\nsum_pps = {LIMIT}\n'
        f'[[group]]\nname = "other"\nprefixes = {[P(n) for n in others]}\nsum_pps = {limit}'
    )


def case(root):
    site = Site(root, rules([5], LIMIT)).up()
    seen, flood = site.watch(1), background(site.exact, 0, {P(1): 1.5 * LIMIT}, 11)
    sleep(5.2)
    site.apply(rules([5], 2 * LIMIT) if CONTROL else rules([5, 6], LIMIT))
    flood.join()
    sleep(2)
    full, _, causes = said(seen)
    alerts = [len(site.alerts(r)) for r in (0, 1)]
    return (
        not alerts[1] and full > 0.8,
        (
            f"expected an alert at both replicas; got {alerts}; status was full in {full:.0%} of the looks, causes"
            f" {causes}"
        ),
    )


run(case)
