"""Promises U1 and U4: a confirmed order stands, and an unban with a time only moves the end of an exemption.
Trigger: a /22 is exempt. A /24 in it is then diverted by hand. The exemption is ended with the call of the page's
End button.
Result: the diversion is lifted. The control lets the exemption run."""
from ban_site import LIMIT, ROUTES, SCRUB, SCRUBBER, Site, until
from actions_rig import CONTROL, run
from nodes import sleep


def main(root):
    site = Site(root, LIMIT + ROUTES + SCRUB).up()
    site.must("ban", "10.0.4.0/22", "--response", "scrub")
    site.must("unban", "10.0.4.0/22")
    site.must("ban", "10.0.5.0/24", "--response", "scrub")
    assert until(lambda: site.hops() == {"10.0.5.0/24": SCRUBBER}, 10), site.hops()
    assert site.ban_of("10.0.4.0/22", "exemptions"), "the /22 is not exempt"
    answer = None if CONTROL else site.order("unban", "10.0.4.0/22", for_ms=0)
    sleep(3)
    return (
        "10.0.5.0/24" not in site.hops(),
        f"expected the diversion of 10.0.5.0/24 to stay; the call gave {answer}, and the router has {site.hops()}",
    )


run(main)
