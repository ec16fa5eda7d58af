"""Promise: dead witnesses change nothing about flags, and a lost aggregator needs only to be started again (D4, R3,
C5).
Trigger: a limit is on an added variable. The aggregator restarts while two witnesses are down.
Result: a flood of 100 times that limit is not flagged, while one on a variable of the file is."""
import time

from library_site import CONTROL, OK, InC, Site, judge, need

LIMITS = """
[[limit]]
variable = "requests"
packets_per_s = 1000
[[limit]]
variable = "errors"
added = true
packets_per_s = 1000
"""


def case():
    site = Site([("requests", 16, 1)], [""], aggregators=1, more=LIMITS)
    site.edit('address = "127.0.0.1:7300"', 'address = "127.0.0.1:7300"\ndata_dir = "aggregator-0"')
    program = InC(site.up().file, 0)

    def is_flagged(name, key):
        return program.flood(name, [key], 100_000, 8, lambda: program.is_over(name, key))

    need(program.declare("errors", 8) == OK and is_flagged("errors", 1), "the limit never worked")
    if not CONTROL:
        site.stop(("witness", 0), ("witness", 1), number=9)
    site.stop(("aggregator", 0))
    site.start(("aggregator", 0))
    time.sleep(3)
    need(is_flagged("requests", 2), "the aggregator is not back")
    flagged = is_flagged("errors", 2)
    return flagged, f"Expected a flag on the added variable; flagged within 8 s: {flagged}."


judge(case)
