"""Promise: status gives the smallest flood that is still certain to be flagged, or no rate (P9, W1).
Trigger: a replica has a tenth of the aggregators' limit, and counts have intervals of 1 s. Status reports both causes.
Result: of 100 floods of 30 ms at 1.5 times the stated sure rate, most are not flagged there. The control gives all
nodes the same limit.
"""
import shutil

import time
from flags_rig import CONTROL, Site, background, run, said
from nodes import P, sleep

LIMIT = 10_000


def case(root):
    site = Site(root, f"[detect]\npps = {LIMIT}", aggregators=2)
    shutil.copytree(root / "c", root / "lower")
    site.rules(f"[detect]\npps = {LIMIT if CONTROL else 10 * LIMIT}")
    site.start(*(n for n in site.nodes() if n != ("replica", 1)))
    site.start(("replica", 1), file=root / "lower/cluster.toml")
    assert site.ready(seconds=20)
    sleep(2)
    seen, start, usual = site.watch(1), time.time(), background(site.steady, 0, {P(0): 100}, 10, 1, None, False)
    sleep(6)
    _, sure, causes = said(seen, start + 3)
    if sure == float("inf"):
        return False, "status states no sure rate"
    site.send(0, {P(n): 1.5 * sure * 0.03 for n in range(1, 101)}, time.time() - 1, time.time())
    usual.join()
    flagged = len(site.alerts(1))
    return (
        flagged < 95,
        f"expected 100 alerts at 1.5 times the sure rate of {sure:,.0f} pps; got {flagged}; the causes were {causes}",
    )


run(case)
