"""Promise: I15, A2. A record gets the rate in its own domain's options.
Trigger: options with the scope observationDomainId give 1 in 10 for domain 1, and 1 in 1,000 for domain 2. Both
travel in domain 1.
Result: the scope is ignored, the last rate wins, and 2,000 pps is banned. The control leaves out the record for
domain 2."""
from flowrig import CONTROL, Router, Site, ticks

site, router = Site(), Router()
for turn in ticks(7):
    router.templates()
    router.options([(149, 4, 1)], [(34, 4, 10)])
    if not CONTROL:
        router.options([(149, 4, 2)], [(34, 4, 1000)])
    router.flow(20)
site.expect_no_ban("2,000 pps (14,000 packets)")
