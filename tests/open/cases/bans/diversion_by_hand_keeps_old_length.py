"""Promise A26: after a reload, the routes of a response that has changed are announced anew.
Trigger: a host is diverted by hand, and so is a flood's victim. The response then gets announce_length_v4 = 24, as
upstreams need.
Result: the victim's route becomes a /24, and the one by hand stays a /32. In the control the response has that
length from the start."""
from ban_site import LIMIT, ROUTES, SCRUB, Site, group, until
from actions_rig import CONTROL, run


def main(root):
    rules = LIMIT + ROUTES + SCRUB + group("acme", "10.0.2.0/24", response="scrub")
    site = Site(root, rules + "# first\n" if CONTROL else rules.replace("announce_length_v4 = 24\n", "")).up()
    site.must("ban", "10.0.1.7", "--response", "scrub")
    site.burst("10.0.2.7", 4000, 2)
    assert until(lambda: len(site.hops()) == 2, 10), site.hops()
    site.apply(rules)
    right = until(lambda: sorted(site.hops()) == ["10.0.1.0/24", "10.0.2.0/24"], 20)
    return not right, f"expected 10.0.1.0/24 and 10.0.2.0/24; got {sorted(site.hops())}"


run(main)
