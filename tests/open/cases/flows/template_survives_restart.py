"""Promise: I16, A2. Records wait for their template, and a ban needs proof about the address's own traffic.
Trigger: a NetFlow 9 exporter restarts with the two addresses in another order, and its first template is lost.
Result: the dead process's template is used, and a host that only sends is banned. The control loses no template."""
import time
from flowrig import CLIENT, CONTROL, HOST, KEYS, Router, SOURCE, Site, TIMES, TO, ticks

site, router = Site("sampling = 1"), Router(9)
outbound = {SOURCE: HOST, TO: CLIENT}
for turn in ticks(3):
    router.templates()
    router.flow(10000, outbound)
time.sleep(1)
router = Router(9, fields=[KEYS[1], KEYS[0], *KEYS[2:], *TIMES[9]], uptime=1)
for turn in ticks(7):
    if turn % 50 == 0 and (turn or CONTROL):
        router.templates()
    router.flow(10000, outbound)
site.expect_no_ban("a host that receives nothing")
