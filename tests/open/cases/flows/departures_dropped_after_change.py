"""Promise: I17. A departure is left out only if the router also measures arrivals at its port.
Trigger: a router that measured only arrivals reboots, and now measures only departures.
Result: all of them are left out, and 100,000 pps is missed. In the control it measured departures before too."""
import time
from flowrig import CONTROL, DIRECTION, INPUT, OTHER, Router, Site, TO, ticks, verdict

site = Site("sampling = 1")
router = Router(9, more=[(DIRECTION, 1)])
router.templates()
router.flow(1, {TO: OTHER, DIRECTION: int(CONTROL)})
time.sleep(2)
router = Router(9, more=[(DIRECTION, 1)], uptime=1)
for turn in ticks(10):
    router.templates()
    router.flow(1, {TO: OTHER, INPUT: 4, DIRECTION: 1})
    router.flow(10_000, {DIRECTION: 1})
faults, total = site.faults(), site.packets()
verdict(
    not site.bans(), f"expected a ban and 1,000,000 packets; got bans {site.bans()}, {total:,} packets, faults {faults}"
)
