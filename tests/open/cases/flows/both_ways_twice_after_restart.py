"""Promise: I17, and the brief: a restarted replica's contributions are not counted twice.
Trigger: a router measures both ways. The replica restarts cleanly between a flow's arrival record and its departure
record.
Result: the flow counts twice. The control does not restart."""
import time
from flowrig import CONTROL, DIRECTION, Router, Site, give_up, verdict

site, router = Site("sampling = 1"), Router(more=[(DIRECTION, 1)])
arrival, departure = (router.record(5000, {DIRECTION: way}, age=1) for way in (0, 1))
router.templates()
router.records([arrival])
if site.packets() != 5000:
    give_up("the arrival was not counted")
if not CONTROL:
    site.replica.terminate()
    site.replica.wait()
    site.start_replica()
time.sleep(2)
router.templates()
router.records([departure])
time.sleep(1)
total = site.packets()
verdict(total != 5000, f"expected 5,000 packets; got {total:,}")
