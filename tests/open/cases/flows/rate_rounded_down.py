"""Promise: I12. A record counts times the sampling rate.
Trigger: a router takes 2 packets of each 5 (elements 309 and 310).
Result: the rate of 2.5 becomes 2, and the totals are 20% low in silence. The control takes 1 of each 5."""
from flowrig import CONTROL, Router, Site, ticks, verdict

site, router, taken = Site(), Router(), 1 if CONTROL else 2
for turn in ticks(3):
    router.templates()
    router.options([(149, 4, 1)], [(304, 2, 3), (309, 4, taken), (310, 4, 5)])
    router.flow(100 * taken)
faults, total = site.faults(), site.packets()
verdict(abs(total - 15_000) > 150, f"expected 15,000 packets; got {total:,}, faults {faults}")
