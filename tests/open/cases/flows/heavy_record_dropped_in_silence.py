"""Promise: I17, W11. A reverse in elements 23 and 24 is reported as unreadable where it is the larger.
Trigger: one record in 201 has such a reverse, and holds 99.8% of the packets: a flood of a million a second.
Result: records are weighed by number, so the flood is dropped and no fault shows. The control has no small records."""
from flowrig import CONTROL, HOST, OTHER, Router, SOURCE, SPORT, Site, TO, ticks, verdict

site, router = Site("sampling = 1"), Router(more=[(23, 8), (24, 8)])
faults = set()
for turn in ticks(8):
    router.templates()
    for batch in range(0 if CONTROL else 20):
        router.records([router.record(1, {TO: OTHER, SPORT: 2000 + 10 * batch + n}) for n in range(10)])
    router.flow(1, {SOURCE: HOST, TO: OTHER, 23: 10_000_000, 24: 100_000})
    if turn > 30:
        faults |= set(site.faults())
total = site.packets()
verdict(
    total == 0 and not any("unreadable" in fault for fault in faults),
    f"expected 8,000,000 packets, or a report of unreadable records; got {total:,}, faults {sorted(faults)}",
)
