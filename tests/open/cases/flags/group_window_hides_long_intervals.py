"""Promise: status says `long_intervals` if an interval could hide 30 ms at 1.15 times a limit (P9, W6).
Trigger: the default window is 2 s, a group has one of 20 ms, and counts have intervals of 100 ms.
One of them holds a flood of 30 ms at three times the group's limit.
Result: it is not flagged, and status says `full`. The control has 20 ms as the default too, and status reports the
cause.
"""
import time
from flags_rig import CONTROL, Site, background, run, said
from nodes import P, sleep

LIMIT = 10_000


def case(root):
    site = Site(
        root,
        (
            f"[detect]\npps = {LIMIT}\nwindow_ms = {20 if CONTROL else 2000}\n"
            f'[[group]]\nname = "fast"\nprefixes = ["{P(1)}"]\npps = {LIMIT}\nwindow_ms = 20'
        ),
    ).up()
    seen, usual = site.watch(1), background(site.steady, 0, {P(1): 100}, 7, 0.1, None, False)
    sleep(3)
    moment = time.time()
    site.send(0, {P(1): 3 * LIMIT * 0.03}, moment - 0.1, moment)
    usual.join()
    full, sure, causes = said(seen, moment)
    alerts = site.alerts(1)
    return (
        not alerts and "long_intervals" not in causes and full > 0.5,
        (
            f"expected an alert or long_intervals; got {len(alerts)} alerts and the causes {causes}; status was full in"
            f" {full:.0%} of the looks"
        ),
    )


run(case)
