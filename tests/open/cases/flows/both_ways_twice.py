"""Promise: I17. A flow that a router measures both as it arrives and as it leaves counts once.
Trigger: the records have uptimes and no boot time. The departure comes first, and the arrival 4 s later, as its
cache has a longer timeout.
Result: the flow counts twice. The control sends the arrival first."""
import time
from flowrig import CONTROL, DIRECTION, KEYS, Router, Site, TIMES, verdict

site, router = Site("sampling = 1"), Router(fields=KEYS + TIMES[9] + [(DIRECTION, 1)])
router.templates()
both = [router.record(5000, {DIRECTION: way}, age=1) for way in ((0, 1) if CONTROL else (1, 0))]
router.records(both[:1])
time.sleep(4)
router.records(both[1:])
total = site.packets()
verdict(total != 5000, f"expected 5,000 packets; got {total:,}")
