"""Promise: P8, detection needs a switch, and an aggregator only if the cluster has any.

Trigger: a replica's two nearest leaves are cut from the switches, and traffic pauses. A third leaf works.
Result: the replica saves and gives fresh totals, but flags no flood, although it hears both switches.
With --control the two leaves are killed instead.
"""

from nodes import P, isolated, sleep, until
from saving_steps import CONTROL, verdict
from shards_rig import flags, flood, with_limit

LEAVES = [("leaf", 0), ("leaf", 1)]


def main(root):
    c = with_limit(root, leaves=3).up()
    sleep(1)
    flood(c, 2, P(0))
    assert flags(c, 0, P(0)), "no flag before the fault"
    if CONTROL:
        c.kill(*LEAVES)
    else:
        for leaf in LEAVES:
            for switch in c.nodes("switch"):
                c.cut(to=leaf, source=switch)
                c.cut(to=switch, source=leaf)
    sleep(5)
    assert until(lambda: c.read(0, [P(0)])[0], 3), "the replica gives no fresh totals"
    flagged = 0
    for key in range(1, 11):
        flood(c, 0, P(key))
        assert flags(c, 2, P(key)), "no flag at the replica of the third leaf"
        flagged += flags(c, 0, P(key))
    causes = c.status(("replica", 0))["detection"]["causes"]
    return verdict(flagged < 10, f"expected 10 flags, got {flagged}, with the causes {causes}")


isolated(main)
