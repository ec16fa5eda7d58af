"""Promise: P8 and P9 hold for hosts, so 30 ms at 1.15 times `host_pps` is flagged, or status says why not (D18, W8).
Trigger: `confirm_ms = 10000`, which should concern bans alone. Twenty hosts each get twice their limit for 30 ms.
Result: most are not flagged, while `detector_host_sure_percent` is 115. The control leaves `confirm_ms` out.
"""
import time
from flags_rig import CONTROL, Site, flow, host, run
from nodes import sleep

LIMIT, FLOODS = 10_000, 20


def case(root):
    # Each flood passes its prefix's equal limit too, which shows that its signals came.
    site = Site(
        root, f"[detect]\npps = {LIMIT}\nhost_pps = {LIMIT}\n" + ("" if CONTROL else "[actions]\nconfirm_ms = 10000")
    )
    packets = [p for n in range(FLOODS) for p in flow(host(1 + n), 2 * LIMIT, 1 + n * 0.407, 0.03)]
    for r in (0, 1):
        site.capture(r, flow(host(0), 20, 0, 14) + packets[r::2])
    start, percents = site.up().play(), []
    while time.time() < start + 10:
        percents.append(site.status(("replica", 1))["metrics"]["detector_host_sure_percent"] or float("inf"))
        sleep(0.2)
    sure = sorted(percents)[len(percents) // 2]
    hosts, prefixes = (len(site.alerts(1, host=is_host)) for is_host in (True, False))
    assert prefixes >= FLOODS - 2, "the machine is too busy"
    return (
        hosts < prefixes - 2 and sure <= 200,
        (
            f"expected {FLOODS} hosts to be flagged at twice their limit; got {hosts}, and {prefixes} of their"
            f" prefixes; the sure percentage was {sure}"
        ),
    )


run(case)
