"""Promises U2 and U5: 200 means that the order is in force, and one request text may serve different orders.
Trigger: under one ticket's text, an address is banned for 1 s. After that has run out, it is banned for an hour
under the same text.
Result: the answer is 200 with "banned": true, and nothing is banned. The control uses a new text."""
from ban_site import LIMIT, ROUTES, Site, until
from actions_rig import CONTROL, run
from nodes import sleep


def main(root):
    site = Site(root, LIMIT + ROUTES).up()
    assert site.order("ban", "10.0.1.7", for_ms=1000, request="ticket 4471")[0] == 200
    sleep(4)
    code, answer = site.order("ban", "10.0.1.7", for_ms=3600_000, request="ticket 4472" if CONTROL else "ticket 4471")
    until(site.hops, 5)
    return (
        code == 200 and not site.hops(),
        f"expected a ban, or 409; got {code} {answer}, and the router has {site.hops()}",
    )


run(main)
