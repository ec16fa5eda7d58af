"""Promise U1: a ban by hand lasts until its time is up, it is lifted or new rules forbid it.
Trigger: 10.0.1.7 is diverted with no end, and 10.0.2.0/24 is blackholed with no end. Then 10.0.1.8 and 10.0.2.8 are
diverted for 2 s,
by a response that widens them to their /24s. Result: both standing orders are gone 2 s later, and no answer warned
of it.
The control diverts addresses in other /24s."""
from ban_site import DISCARD, LIMIT, ROUTES, SCRUB, SCRUBBER, Site, until
from actions_rig import CONTROL, run
from nodes import sleep


def main(root):
    site = Site(root, LIMIT + ROUTES + SCRUB).up()
    site.must("ban", "10.0.1.7", "--response", "scrub")
    site.must("ban", "10.0.2.0/24")
    wanted = {"10.0.1.0/24": SCRUBBER, "10.0.2.0/24": DISCARD}
    assert until(lambda: site.hops() == wanted, 10), site.hops()
    answers = [site.order("ban", f"10.0.{i + 4 * CONTROL}.8", response="scrub", for_ms=2000) for i in (1, 2)]
    sleep(6)
    told = all(code != 200 or "warning" in answer for code, answer in answers)
    return (
        site.hops() != wanted and not told,
        f"expected {wanted}, or a refusal or warning; got {site.hops()} after {answers}",
    )


run(main)
