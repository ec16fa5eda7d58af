"""Promise: P4. Every answer names the silent publishers, and is stale while most have been unheard for 300 ms.

Trigger: a replica that takes sums is cut off, and the other two die. The freshness bound is 5 s.
Result: its answers stay fresh for seconds, and never name anybody.
With --control it is not cut off.
"""

import re

from nodes import Cluster, P, isolated, sleep
from saving_steps import CONTROL, verdict


def main(root):
    c = Cluster(root, aggregators="127.0.0.1")
    text = c.file.read_text().replace('takes = "sums"\n', "").replace("[[replica]]\n", '[[replica]]\ntakes = "sums"\n')
    c.file.write_text(re.sub(r"(?m)^freshness_bound_ms = .*", "freshness_bound_ms = 5000", text))
    c.up()
    sleep(2)
    if not CONTROL:
        c.cut(to=("replica", 0))
        c.cut(source=("replica", 0))
    c.kill(("replica", 1), ("replica", 2))
    got = []
    for wait in 2, 6:
        sleep(wait)
        code, answer = c.call(("replica", 0), f"/v1/totals?prefix={P(1)}")
        assert code in (200, 503), "the replica does not answer"
        if code == 200:
            got.append((answer["fresh"], answer["silent_publishers"]))
    broken = any(fresh or not {1, 2} <= set(named) for fresh, named in got)
    return verdict(broken, f"expected stale answers that name 1 and 2 after 2 s and 8 s, got (fresh, named) {got}")


isolated(main)
