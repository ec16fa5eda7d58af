"""P9, I8: a line card of a flow router that stops exporting is reported.

Trigger: a router has two cards, each with its own domain, and sends every datagram from two addresses. One card stops.
Result: `status` does not name the card, or soon stops naming it.
With --control the router sends from one address only.
"""

import time

from fleet import Flows, declare, listeners
from inputs_site import CONTROL, Site, Stream, give_up, until, verdict

site = Site()
WAYS = ["127.1.0.1", "127.1.0.2"]
rules = "[detect]\npps = 100000\ndetect_within_ms = 20000"
site.init(["10.0.0.0/24"], rules, listeners(1, ("ipfix",)) + declare("edge", WAYS, "flows"))
site.start()


def exporting(domain: int) -> Stream:
    card, second = (Flows(way, domain=domain) for way in WAYS)
    card.flows, post = domain << 20, card.post
    card.post = lambda datagram: (post(datagram), CONTROL or second.post(datagram))
    return Stream(lambda: (card.template(), card.send(f"10.0.0.{domain}")), 50)


def is_named() -> bool:
    return "ipfix_silent" in site.detection()["causes"]


cards = [exporting(domain) for domain in (1, 2)]
time.sleep(5)
if is_named():
    give_up("the router was called silent while both cards ran")
cards[1].per_second = 0
time.sleep(6)
named = not until(lambda: not is_named(), 12)
detection = site.detection()
verdict(
    not named,
    f"expected the dead card to stay reported; detection is {detection['state']}, {detection['causes']}",
)
