"""Promise: I15. The router's own rate comes before the input's `sampling`.
Trigger: the options state samplingProbability (311) of 0.001. The input has `sampling = 1`.
Result: the statement is ignored, and 100,000 pps is missed in silence. The control states the same rate in elements
309 and 310."""
import struct
from flowrig import CONTROL, Router, Site, ticks, verdict

site, router = Site("sampling = 1"), Router(more=[(302, 4)])
rate = (
    [(304, 2, 3), (309, 4, 1), (310, 4, 1000)]
    if CONTROL
    else [(304, 2, 4), (311, 8, int.from_bytes(struct.pack("!d", 0.001), "big"))]
)
for turn in ticks(7):
    router.templates()
    router.options([(302, 4, 1)], rate)
    router.flow(10, {302: 1})
faults, total = site.faults(), site.packets()
verdict(
    abs(total - 700_000) > 7000 and not any(fault.startswith("ipfix") for fault in faults),
    f"expected 700,000 packets or a fault; got {total:,}, bans {site.bans()}, faults {faults}",
)
