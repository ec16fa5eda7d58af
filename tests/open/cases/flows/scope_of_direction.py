"""Promise: I15, A2. A record gets the rate at which it was sampled.
Trigger: a router samples 1 in 10, apart from arrivals at port 2 (scope ingressInterface), at 1 in 1,000. It reports
departures by port 2.
Result: the departures get the rate of arrivals, and 2,000 pps is banned. In the control the exception is for port 3."""
from flowrig import CONTROL, DIRECTION, INPUT, Router, Site, ticks

site, router = Site(), Router(more=[(DIRECTION, 1)])
for turn in ticks(7):
    router.templates()
    router.options([(149, 4, 1)], [(34, 4, 10)])
    router.options([(INPUT, 4, 3 if CONTROL else 2)], [(34, 4, 1000)], id=301)
    router.flow(20, {DIRECTION: 1})
site.expect_no_ban("2,000 pps (14,000 packets)")
