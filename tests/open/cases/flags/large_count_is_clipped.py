"""Promise: a flood above the stated sure rate is flagged, and `peak` shows its size (P8, P9, D15).
Trigger: the limit is 5 million pps, and one count says that 100 million pps passed for a minute.
Result: no replica flags it. A prefix with a limit of 1 million pps is flagged, with a peak of 4.4 million.
The control sends the same packets as 30 counts, in separate ticks.
"""
import time
from flags_rig import CONTROL, Site, run, said
from nodes import P, sleep


def case(root):
    site = Site(
        root,
        (
            f'[detect]\npps = 5000000\ndetect_within_ms = 300000\n[[group]]\nname = "low"\nprefixes = ["{P(2)}"]\npps ='
            " 1000000"
        ),
    ).up()
    site.send(0, {P(0): 1}, time.time() - 60, time.time())
    sleep(1)
    seen, parts = site.watch(1), 30 if CONTROL else 1
    for _ in range(parts):
        site.send(0, {P(1): 6e9 / parts, P(2): 6e9 / parts}, time.time() - 60, time.time())
        sleep(0.02)
    sleep(2.5)
    full, sure, _ = said(seen)
    flagged = [len(site.alerts(r, prefix=P(1))) for r in (0, 1)]
    peak = max((a["peak"]["packets_per_s"] for a in site.alerts(1, prefix=P(2))), default=0)
    return (
        (sure <= 1e8 and not all(flagged)) or peak < 5e7,
        (
            f"expected alerts for 100,000,000 pps; got {flagged} at the two replicas, and a peak of {peak:,.0f} under"
            f" the lower limit; status was full in {full:.0%} of the looks, with a sure rate of {sure:,.0f}"
        ),
    )


run(case)
