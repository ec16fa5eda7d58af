"""Promises A4, A25 and A26: a ban lasts for linger_ms, and follows its group to a new response.
Trigger: two victims are banned, and their floods are hidden. The actors are restarted in turn. One group then goes
from the blackhole
to a diversion, and the other from one diversion to another. Result: both bans vanish. The control has no restart,
and both are diverted."""
from ban_site import LIMIT, ROUTES, SCRUB, SCRUBBER, Site, group, until
from actions_rig import CONTROL, run
from nodes import sleep


def main(root):
    def rules(first, second):
        other = SCRUB.replace("scrub", "spare").replace(SCRUBBER, "192.0.2.10")
        return (
            LIMIT
            + "[actions]\nlinger_ms = 600000\n"
            + ROUTES
            + SCRUB
            + other
            + group("one", "10.0.1.0/24", response=first)
            + group("two", "10.0.2.0/24", response=second)
        )

    site = Site(root, rules("blackhole", "spare")).up()
    site.burst("10.0.1.7", 4000, 1.5)
    site.burst("10.0.2.7", 4000, 1.5)
    sleep(6)
    if not CONTROL:
        site.restart(0, 1, 2)
    assert until(lambda: sorted(site.hops()) == ["10.0.1.7/32", "10.0.2.0/24"], 10), site.hops()
    site.apply(rules("scrub", "scrub"))
    wanted = {"10.0.1.0/24": SCRUBBER, "10.0.2.0/24": SCRUBBER}
    right = until(lambda: site.hops() == wanted, 20)
    return not right, f"expected {wanted}; the router has {site.hops()}, and the list has {site.bans()}"


run(main)
