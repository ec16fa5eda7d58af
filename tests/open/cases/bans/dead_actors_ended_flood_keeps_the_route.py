"""Promise A12: when routes are short, current floods go before bans that only linger.
Trigger: an actor dies during a flood, which then ends. A smaller flood begins on another address, and
max_announcements is used up.
Result: the ended flood keeps the route for all of linger_ms, and the current one has none. In the control the actor
lives."""
import sys
from ban_site import LIMIT, ROUTES, Site, until
from actions_rig import CONTROL, replica, run
from nodes import sleep


def main(root):
    site = Site(root, LIMIT + "[actions]\nlinger_ms = 600000\n" + ROUTES + "max_announcements = 1\n").up()
    first = site.flood("10.0.1.7", 8000, via=[3])
    assert until(site.hops, 10), "nothing was banned"
    sleep(2)
    if not CONTROL:
        site.restart(2, sig=9) if "--restart" in sys.argv else site.kill(replica(2))
    first.kill()
    sleep(8)
    site.flood("10.0.2.7", 3000, via=[3])
    routed = until(lambda: "10.0.2.7/32" in site.hops(), 25)
    return (
        not routed,
        f"expected the route to go to the current flood on 10.0.2.7; the router has {sorted(site.hops())}",
    )


run(main)
