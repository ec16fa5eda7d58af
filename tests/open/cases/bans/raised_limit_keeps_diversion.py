"""Promise A15: only bans that the rules allow are in force.
Trigger: a limit that was too low gets a /24 diverted for a host, and a group diverted for its sum. The limits are
raised a hundredfold.
Result: both diversions stay for all of linger_ms. In the control the host is blackholed, and the same change lifts
that at once."""
from ban_site import ROUTES, SCRUB, Site, group, until
from actions_rig import CONTROL, run


def main(root):
    def rules(pps):
        groups = group("one", "10.0.1.0/24", response="scrub") + group(
            "two", "10.0.2.0/24", pps=0, sum_pps=pps, on_sum="scrub"
        )
        return f"[detect]\npps = {pps}\n[actions]\nlinger_ms = 600000\n" + ROUTES + SCRUB + ("" if CONTROL else groups)

    site = Site(root, rules(1000)).up()
    site.flood("10.0.1.7", 2500)
    site.flood("10.0.2.0/24", 2500)
    assert until(lambda: len(site.hops()) == 2 - CONTROL, 10), site.hops()
    site.apply(rules(100000))
    until(lambda: not site.hops(), 22)
    return bool(site.hops()), f"expected no route for 2,500 pps under limits of 100,000; got {site.hops()}"


run(main)
