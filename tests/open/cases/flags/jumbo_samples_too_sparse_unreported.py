"""Promise: status says `sparse_samples` if samples cannot prove twice the limit within `detect_within_ms` (P9, W6).
Trigger: `mbps = 120`, `detect_within_ms = 12000`, sFlow at 1 in 1,000, and twice the limit for 20 s in packets of
9,000 bytes.
Result: it is not flagged, and status says `full`. The control sends the same bytes in packets of 1,500.
"""
import time
from flags_rig import CONTROL, Router, Site, host, run, said, unix
from nodes import sleep

SIZE = 1500 if CONTROL else 9000


def case(root):
    site = Site(root, "[detect]\nmbps = 120\ndetect_within_ms = 12000")
    router, usual = Router(site, 1000, "exporter_mtu = 9000"), {(host(0), 100): 20_000}
    seen = site.up().watch(1)
    router.steady(usual, 4)
    start = time.time()
    router.steady(usual | {(host(1), SIZE): 240e6 / 8 / SIZE}, 20)
    sleep(0.5)
    full, _, causes = said(seen, start + 2, start + 20)
    delays = [round(unix(a["started"]) - start, 1) for a in site.alerts(1)]
    return (
        min(delays, default=99) > 13 and full > 0.7,
        (
            f"expected a flag within 12 s, or sparse_samples; got flags after {delays} s; "
            f"status was full in {full:.0%} of the looks, causes {causes}"
        ),
    )


run(case)
