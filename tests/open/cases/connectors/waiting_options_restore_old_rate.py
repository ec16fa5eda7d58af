"""Promise: a record counts times the rate that its router has stated, and only a proved flood is banned (I15, A2).
Trigger: a replica starts between two of a router's rounds of templates. Before the next round, the router goes from
1 in 1,000 to 1 in 10. That round has the new rate. Nothing is lost or reordered.
Result: the old options, which waited for their template, replace the new. A tenth of the limit is banned."""
import time

from flow_router import NET, OPTIONS_TEMPLATE, TEMPLATE, Router, faults, rate, start, ticks
from inputs_site import CONTROL, verdict

site, router, sent = start(), Router(), 0
router.send(rate(10 if CONTROL else 1000))
time.sleep(3)
router.send(TEMPLATE + OPTIONS_TEMPLATE + rate(10))
time.sleep(0.5)
for _ in ticks(7):
    router.send(router.flow(10))
    sent += 100
causes = faults(site)
time.sleep(0.5)
total, bans = site.total(NET)[1], site.bans()
verdict(
    total != sent or bans, f"expected {sent} packets and no ban; got {total}, {bans}, and the faults {sorted(causes)}"
)
