"""Promise: a flag always means that some window truly passed the limit (P8, D3, D10).
Trigger: two prefixes each get 0.7 of a sum's limit, in counts of 10 s. `apply` replaces the one by the other in the
group.
Result: the sum is flagged, though it held only one of them at any time. The control renames the group in the same
change.
"""
import time
from flags_rig import CONTROL, Site, at, background, run
from nodes import P, sleep

LIMIT = 10_000


def rules(name, member):
    return f'[[group]]\nname = "{name}"\nprefixes = ["{P(member)}"]\nsum_pps = {LIMIT}'


def case(root):
    site = Site(root, rules("customer", 1)).up()
    start = time.time() - 9
    senders = [background(site.steady, n, {P(1 + n): 0.7 * LIMIT}, 20, 10, start + 3 * n) for n in (0, 1)]
    at(start + 10.2)
    site.apply(rules("renamed" if CONTROL else "customer", 2))
    assert time.time() < start + 13, "apply took too long"
    for sender in senders:
        sender.join()
    sleep(0.5)
    rates = [round(a["rate"]["packets_per_s"]) for r in (0, 1) for a in site.alerts(r)]
    return rates, f"expected no alert for a sum of 7,000 pps against {LIMIT:,}; got alerts with the rates {rates}"


run(case)
