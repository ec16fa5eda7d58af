"""Promise A12: when routes are short, the largest current flood goes first.
Trigger: a flood begins at 1.5 times the limit, and then grows to 12 times. Another stays at 3 times. There is room
for one route.
Result: the small flood keeps the route. In the control the large flood has its size from the start."""
from ban_site import LIMIT, ROUTES, Site, until
from actions_rig import CONTROL, run
from nodes import sleep


def main(root):
    site = Site(root, LIMIT + ROUTES + "max_announcements = 1\n").up()
    site.flood("10.0.1.7", 3000, catch_up=0.05)
    assert until(site.hops, 10), "nothing was banned"
    site.flood("10.0.2.7", 12000 if CONTROL else 1500, catch_up=0.05)
    assert until(lambda: site.ban_of("10.0.2.7/32"), 10), "the second flood was not proved"
    sleep(2)
    if not CONTROL:
        site.flood("10.0.2.7", 10500, catch_up=0.05)
    routed = until(lambda: "10.0.2.7/32" in site.hops(), 22)
    return (
        not routed,
        f"expected the route for 10.0.2.7 at 12,000 pps, and not for 10.0.1.7 at 3,000 pps; got {sorted(site.hops())}",
    )


run(main)
