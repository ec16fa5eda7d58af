"""Promise: I15, A2. With no rate from the router, the input's `sampling` applies.
Trigger: a probe that sampled 1 in 1,000 restarts on a new UDP port, measures every packet and so sends no options.
The input has `sampling = 1`.
Result: it gets the dead process's rate for good, and 2,000 pps is banned. In the control the first process did not
sample."""
from flowrig import CONTROL, Router, Site, ticks

site, router = Site("sampling = 1"), Router()
for turn in ticks(3, 0.5):
    router.templates()
    if not CONTROL:
        router.options([(149, 4, 1)], [(305, 4, 1), (306, 4, 999)])
    router.flow(1)
router = Router(uptime=1)
for turn in ticks(8):
    router.templates()
    router.flow(200)
site.expect_no_ban("2,000 pps")
