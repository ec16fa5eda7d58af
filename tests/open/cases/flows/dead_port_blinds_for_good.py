"""Promise: I15. A record gets the rate in its domain's options.
Trigger: an exporter sends options from one UDP port and records from another. It restarts on new ports, with another
rate.
Result: the dead port's rate contradicts the new one for good, so nothing more is counted. The control keeps its
rate."""
from flowrig import CONTROL, HOST, OTHER, Router, Site, TO, ticks, verdict

site = Site()
for rate, packets, seconds in ((1000 if CONTROL else 500, 0, 2), (1000, 10, 12)):
    meter, lister = Router(9, uptime=1), Router(9, uptime=1)
    for turn in ticks(seconds):
        meter.templates()
        lister.options([(1, 4, 0)], [(34, 4, rate)])
        if packets or turn % 5 == 0:
            meter.flow(packets or 1, {TO: HOST if packets else OTHER})
total = site.packets()
verdict(
    not site.bans(),
    f"expected a ban and 1,200,000 packets; got bans {site.bans()}, {total:,} packets, faults {site.faults()}",
)
