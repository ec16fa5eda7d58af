"""Promise: status says `long_intervals` only if an interval could hide a flood (W6).
Trigger: the only limit is a group's, with a window of 10 s, and counts have intervals of 100 ms.
Result: detection is reported as weakened for good. The control gives the unused default the same window, and status
says `full`.
"""
import time
from flags_rig import CONTROL, Site, run, said
from nodes import P


def case(root):
    site = Site(
        root,
        (
            f"[detect]\nwindow_ms = {10000 if CONTROL else 20}\n"
            f'[[group]]\nname = "slow"\nprefixes = ["{P(1)}"]\npps = 10000\nwindow_ms = 10000'
        ),
    ).up()
    seen, start = site.watch(1), time.time()
    site.steady(0, {P(1): 100}, 7, 0.1, needed=False)
    full, _, causes = said(seen, start + 2)
    return (
        "long_intervals" in causes,
        f"expected no long_intervals; got the causes {causes}; status was full in {full:.0%} of the looks",
    )


run(case)
