"""I10, I11: records wait up to an hour for their template, and a move loses nothing if the router sends to both.

Trigger: records wait for their template at the owner. The router is then made to send to a second replica too, and is
moved there. It has no flow to export for 5 s, and then sends its template to both.
Result: the old owner has given up the records that the new one never had, so they are in no total.
With --control the router goes on exporting until it sends its template.
"""

import time

from fleet import Flows, declare, listeners
from inputs_site import CONTROL, Site, Stream, give_up, verdict

site = Site()
site.init(["10.0.0.0/24"], "[detect]\npps = 100000\ndetect_within_ms = 20000", listeners(2), replicas=2)
base = site.file.read_text()


def give_to(owner: int) -> None:
    site.file.write_text(base + declare("edge", "127.1.0.1", "flows", owner=owner))


def turn() -> None:
    router.send("10.0.0.9")
    # Records of the second template are readable throughout.
    router.template(257)
    router.records([router.record("10.0.0.9", 1)], 257)


give_to(0)
site.start()
router = Flows("127.1.0.1")
stream = Stream(turn, 50)
time.sleep(4)
router.to = (0, 1)
give_to(1)
if (done := site.run("apply")).returncode:
    give_up(done.stdout)
time.sleep(5)
stream.per_second = 50 if CONTROL else 0
time.sleep(5)
stream.per_second = 0
time.sleep(0.2)
router.template()
time.sleep(3)
if not site.metric("traffic_matched", 1):
    give_up("the router never moved")
total, given_up = site.total("10.0.0.0/24")[1], sum(site.metric("ipfix_without_template", i) for i in (0, 1))
verdict(total != 2 * stream.sent, f"expected {2 * stream.sent} packets; got {total}, and {given_up} sets were given up")
