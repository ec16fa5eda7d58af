"""Promise: an alert ends when the rate is proved to have been under the limit for `hold_ms` (D6).
Trigger: the window is 10 s and the hold 2 s. A prefix with a trickle of usual traffic gets one burst.
Result: the rate is under the limit after 10 s, but the alert lasts about 21 s. The control has no trickle, and it
lasts 12 s.
"""
import time
from flags_rig import CONTROL, Site, run, unix
from nodes import P

LIMIT = 10_000


def case(root):
    site = Site(root, f"[detect]\npps = {LIMIT}\nwindow_ms = 10000").up()
    site.send(0, {P(1): 20 * LIMIT}, start := time.time(), start)
    site.exact(0, {P(0 if CONTROL else 1): 20}, 25, needed=False)
    (alert,) = site.alerts(1)
    lasted = (unix(alert["ended"]) if alert["ended"] else time.time()) - start
    return lasted > 16, f"expected the alert to end about 12 s after the burst; got {lasted:.1f} s"


run(case)
