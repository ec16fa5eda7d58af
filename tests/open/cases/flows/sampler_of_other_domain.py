"""Promise: I15, A2. A record gets its own sampler's rate, and with none it is not counted.
Trigger: two line cards (domains) each have a sampler 1, at 1 in 1,000 and at 1 in 10. The second card's options come
6 s after its records begin.
Result: it borrows the first card's rate, and 2,000 pps is banned. In the control the samplers have different ids."""
from flowrig import CONTROL, OTHER, Router, Site, TO, ticks

site, first, second = Site(), Router(domain=1, port=5001, more=[(302, 4)]), Router(domain=2, port=5001, more=[(302, 4)])
id = 2 if CONTROL else 1
for turn in ticks(8):
    first.templates()
    first.options([(302, 4, 1)], [(305, 4, 1), (306, 4, 999)])
    if turn % 5 == 0:
        first.flow(1, {302: 1, TO: OTHER})
    second.templates()
    if turn >= 60:
        second.options([(302, 4, id)], [(305, 4, 1), (306, 4, 9)])
    second.flow(20, {302: id})
site.expect_no_ban("2,000 pps (16,000 packets)")
