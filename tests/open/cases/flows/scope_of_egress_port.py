"""Promise: I15, A2. A record gets the rate in its own port's options.
Trigger: options with the scope egressInterface give 1 in 10 for port 2, and 1 in 1,000 for port 3. The traffic
leaves by port 2.
Result: each passes for the whole domain's rate, and 2,000 pps is banned. The control leaves out the record for port
3."""
from flowrig import CONTROL, DIRECTION, OUTPUT, Router, Site, ticks

site, router = Site(), Router(more=[(DIRECTION, 1)])
for turn in ticks(7):
    router.templates()
    router.options([(OUTPUT, 4, 2)], [(34, 4, 10)])
    if not CONTROL:
        router.options([(OUTPUT, 4, 3)], [(34, 4, 1000)])
    router.flow(20, {DIRECTION: 1})
site.expect_no_ban("2,000 pps (14,000 packets)")
