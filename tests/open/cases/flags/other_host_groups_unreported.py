"""Promise: nodes with different rules say `other_rules` or `host_limits` within 2 s (P9, W7, W8).
Trigger: one replica starts with an older rules file, in which a group with `host_pps` lacks one prefix.
A host in that prefix gets five times its limit through that replica.
Result: no replica flags it, and the status of neither says that the rules differ. The control gives both replicas
the same file.
"""
import shutil

import time
from flags_rig import CONTROL, Site, flow, host, run
from nodes import P, sleep

LIMIT = 10_000


def rules(*members):
    return f'[[group]]\nname = "customer"\nprefixes = {[P(n) for n in members]}\nhost_pps = {LIMIT}'


def case(root):
    site = Site(root, rules(1, 2) if CONTROL else rules(1))
    site.capture(1, flow(host(1), 200, 0, 12) + flow(host(2), 5 * LIMIT, 1, 4))
    shutil.copytree(root / "c", root / "older")
    site.rules(rules(1, 2))
    site.start(*(n for n in site.nodes() if n != ("replica", 1)))
    site.start(("replica", 1), file=root / "older/cluster.toml")
    assert site.ready(seconds=20)
    sleep(2)
    start, looks = site.play(), []
    while time.time() < start + 6:
        looks += [site.status(("replica", r)) for r in (0, 1)]
        sleep(0.2)
    assert site.read(0, [P(2)])[1][P(2)][1] > 10 * LIMIT, "the flood was not counted"
    told = sum("rules" in f"{look['detection']['causes']} {look['problems']}" for look in looks)
    full, alerts = sum(look["detection"]["state"] == "full" for look in looks), site.alerts(0)
    return (
        not alerts and not told,
        (
            f"expected an alert or other_rules; got {len(alerts)} alerts; of {len(looks)} looks at status, "
            f"{told} spoke of the rules, and {full} said full"
        ),
    )


run(case)
