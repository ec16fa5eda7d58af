"""Promise: a record counts times the rate that its router has stated, and only a proved flood is banned (I15, A2).
Trigger: a router goes from 1 in 1,000 to 1 in 10. The network then delivers a copy of its last old datagram.
Result: the copy is counted as a duplicate, but brings the old rate back. A tenth of the limit is banned."""
import time

from flow_router import NET, OPTIONS_TEMPLATE, TEMPLATE, Router, faults, rate, start, ticks
from inputs_site import CONTROL, verdict

site, router, sent = start(), Router(), 0
for _ in ticks(4, 0.5):
    old = router.send(TEMPLATE + OPTIONS_TEMPLATE + rate(1000) + router.flow(1), 2)
    sent += 1000
time.sleep(0.1)
router.send(rate(10))
if not CONTROL:
    router.deliver(old)
for _ in ticks(6):
    router.send(router.flow(10))
    sent += 100
causes = faults(site)
time.sleep(0.5)
total, bans = site.total(NET)[1], site.bans()
verdict(
    total != sent or bans, f"expected {sent} packets and no ban; got {total}, {bans}, and the faults {sorted(causes)}"
)
