"""Promise: an alert ends after its flood does, on proof that the rate stayed under the limit (P8, D6).
Trigger: an ingress reports every 10 s, each count from its flow's first packet. A flood of 20 times the limit begins
1 s before a report.
Result: its alert ends 3 s later, while the flood goes on and the ingress has said nothing more. A second alert
starts 7 s after that.
In the control the flood begins just after a report.
"""
import time
from flags_rig import CONTROL, Site, at, run, unix
from nodes import P, sleep

LIMIT = 10_000


def case(root):
    site = Site(root, f"[detect]\npps = {LIMIT}\ndetect_within_ms = 50000").up()
    start = time.time() - 10
    begins = start + (20 if CONTROL else 29)
    for end in (start + 10 * n for n in range(1, 6)):
        at(end)
        site.send(0, {P(1): 0.5 * LIMIT * 10}, end - 10, end)
        if end > begins + 0.5:
            first = max(begins, end - 10)
            site.send(0, {P(1): 20 * LIMIT * (end - first)}, first, end)
    sleep(0.5)
    assert site.alerts(1), "the flood was not flagged"
    spans = [[a[k] and round(unix(a[k]) - begins, 1) for k in ("started", "ended")] for a in site.alerts(1)]
    return (
        any(end for _, end in spans),
        f"expected one alert that lasts; got [start, end] {spans}, in seconds from the flood's start",
    )


run(case)
