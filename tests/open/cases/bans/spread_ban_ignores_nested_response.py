"""Promise A22: the group with the longest matching prefix decides what its addresses get.
Trigger: with ban_prefixes, a tracked /24 is shared by two customers, who both have the same response that diverts. A
flood is spread over it.
Result: the /24 is blackholed. In the control one group names the whole /24."""
from ban_site import DISCARD, LIMIT, ROUTES, SCRUB, SCRUBBER, Site, group, until
from actions_rig import CONTROL, run
from nodes import sleep


def main(root):
    parts = ["10.0.1.0/24"] if CONTROL else ["10.0.1.0/25", "10.0.1.128/25"]
    groups = "".join(group(f"customer-{i}", part, response="scrub") for i, part in enumerate(parts))
    site = Site(root, LIMIT + "ban_prefixes = true\n" + ROUTES + SCRUB + groups).up()
    site.flood("10.0.1.0/24", 4000, catch_up=0.05)
    assert until(site.hops, 15), "nothing was banned"
    sleep(2)
    return DISCARD in site.hops().values(), f"expected a diversion to {SCRUBBER}; got {site.hops()}"


run(main)
