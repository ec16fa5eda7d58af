"""Promise: a flood in flow records is flagged, or `status` says what is in the way (D1, W1).
Trigger: one IPFIX exporter has 130 observation domains, which send in turn.
Result: 65 times the limit for 12 s raises no alert, and no fault is reported."""
from flow_router import NET, TEMPLATE, Router, faults, start, ticks
from inputs_site import CONTROL, verdict

site, router, causes = start("sampling = 1"), Router(), set()
for turn in ticks(17, 0.2):
    for domain in range(128 if CONTROL else 130):
        router.send(TEMPLATE + router.flow(1 if turn < 25 else 1000, 0.2), domain=domain + 1)
    if turn >= 25:
        causes |= faults(site)
alerts = site.alerts()
verdict(
    not alerts and not causes,
    f"expected an alert or a report; got {len(alerts)} alerts for {site.total(NET)[1]} packets, "
    f"the faults {sorted(causes)}, and {site.detection()}",
)
