"""Promise: D14, A2. Sampled traffic is flagged and banned only on proof.
Trigger: a probe keeps 1 flow in 100, with all of its packets, and says so with flowSelectorAlgorithm (390) and
elements 309 and 310.
Result: one flow of 1,000 pps passes for a thousand separate samples a second, and is banned. The control samples
packets."""
from flowrig import CONTROL, Router, Site, ticks

site, router = Site(), Router(more=[(302, 4)])
for turn in ticks(8):
    router.templates()
    router.options([(302, 4, 1)], [(304 if CONTROL else 390, 2, 3), (309, 4, 1), (310, 4, 100)])
    router.flow(1 if CONTROL else 100, {302: 1})
site.expect_no_ban("one flow of 1,000 pps")
