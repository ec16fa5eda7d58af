"""I8: lost records are reported, and a router's restart is no loss.

Trigger: an IPFIX router has run for long, so its number is near the top of its range. Its exporter restarts, is
silent for 12 s, and numbers from 0 again. Nothing is lost.
Result: the replica counts ten million records as missed, and says that it is losing records.
With --control the number was in the lower half of its range.
"""
import time

from flowrig import CONTROL, Router, Site, ticks, verdict

site = Site("sampling = 1\nsilent_after_ms = 60000", "detect_within_ms = 30000")
router = Router()
router.number = 2**30 if CONTROL else 2**32 - 10_000_000
for run in range(2):
    for _ in ticks(5):
        router.templates()
        router.flow(7)
    if run == 0:
        time.sleep(12)
        router.number, router.born = 0, time.time()
status = site.get("status")
missed = sum(
    value
    for name, value in status["metrics"].items()
    if name.endswith("_missed") and name.startswith(("traffic", "ipfix"))
)
verdict(missed > 0, f"expected no missed records; got {missed}, detection {site.state()}, faults {site.faults()}")
