"""Promise: I15. A record with no sampler gets the rate of its port or domain, before the input's `sampling`.
Trigger: NetFlow 9 options with the scope System give 1 in 1,000, and also name the sampler. The records do not name
it. The input has `sampling = 1`.
Result: the rate is never used, and 100,000 pps is missed in silence. The control's options do not name the sampler."""
from flowrig import CONTROL, Router, Site, ticks, verdict

site, router = Site("sampling = 1"), Router(9)
for turn in ticks(7):
    router.templates()
    router.options([(1, 4, 0)], [(48, 1, 1)] * (not CONTROL) + [(49, 1, 2), (50, 4, 1000)])
    router.flow(10)
total = site.packets()
verdict(
    total != 700_000, f"expected 700,000 packets and a ban; got {total:,}, bans {site.bans()}, faults {site.faults()}"
)
