"""Promise: I15, A2. A ban needs proof that the address passed its limit.
Trigger: a router reboots, which its uptime and numbers show, and now samples 1 in 10, not 1 in 1,000. Its options
come 6 s after its template.
Result: the old rate is used, and 2,000 pps is banned. The control sends the options first."""
import time
from flowrig import CONTROL, Router, Site, ticks

site, router = Site(), Router(9, port=5001)
for turn in ticks(3, 0.5):
    router.templates()
    router.options([(1, 4, 0)], [(34, 4, 1000)])
    router.flow(1)
time.sleep(2)
router = Router(9, port=5001, uptime=1)
for turn in ticks(8):
    router.templates()
    if CONTROL or turn >= 60:
        router.options([(1, 4, 0)], [(34, 4, 10)])
    router.flow(20)
site.expect_no_ban("2,000 pps")
