"""Promise: a router's clock need not be right, and whatever hides a flood is reported (I13, W1).
Trigger: the clock of an IPFIX router is set forward by 5 s. A flood of 1,000 times the limit then lasts 3 s.
Result: no alert comes, and no fault is reported."""
from flow_router import TEMPLATE, Router, faults, start, ticks
from inputs_site import CONTROL, verdict

site, router, causes = start("sampling = 1"), Router(), set()
for _ in ticks(7):
    router.send(TEMPLATE + router.flow(100))
router.ahead = 0 if CONTROL else 5
for turn in ticks(8):
    router.send(router.flow(1_000_000 if 2 <= turn < 32 else 100))
    causes |= faults(site)
alerts = site.alerts()
verdict(
    not alerts and not causes,
    f"expected an alert or a report; got {len(alerts)} alerts, the faults {sorted(causes)}, and {site.detection()}",
)
