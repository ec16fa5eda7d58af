"""Promise: I12, I13, A2. A long timeout never causes a flag, and a ban needs proof.
Trigger: a router goes from 1 in 10 to 1 in 1,000 and says so. It then sends a flow that ended before the change.
Result: that flow gets the new rate, and 2,000 pps is banned. The control sends the flow before the new options."""
from flowrig import CONTROL, OTHER, Router, Site, TO, ticks

site, router = Site(), Router()
for turn in ticks(8):
    router.templates()
    router.options([(149, 4, 1)], [(34, 4, 10)])
    router.flow(1, {TO: OTHER})
for step in ("flow", "options") if CONTROL else ("options", "flow"):
    if step == "flow":
        router.flow(1000, age=7, ended=2)
    else:
        router.options([(149, 4, 1)], [(34, 4, 1000)])
for turn in ticks(5, 0.5):
    router.flow(1, {TO: OTHER})
site.expect_no_ban("2,000 pps (10,000 packets)")
