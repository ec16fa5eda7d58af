"""Promise A6: with ban_prefixes, a host that is over the limit is banned alone, unless the others are over it together.
Trigger: a /24's usual traffic is 0.7 of its limit. One host gets three times the limit for 0.45 s, while one actor
is paused for 2 s.
Result: that actor has the whole /24 blackholed. The control pauses no actor, and bans only the host."""
import signal

from ban_site import LIMIT, ROUTES, Site
from actions_rig import CONTROL, replica, run
from nodes import sleep


def main(root):
    site = Site(root, LIMIT + "ban_prefixes = true\nhold_ms = 5000\n" + ROUTES).up()
    for third in (1, 2, 3):
        usual = site.flood(f"10.0.{third}.128/25", 700, via=[3], catch_up=0.02)
        sleep(3)
        site.send(f"10.0.{third}.7", 3000, 300)
        if not CONTROL:
            site.signal(signal.SIGSTOP, replica(2))
        site.send(f"10.0.{third}.7", 3000, 1050)
        sleep(1.6)
        site.signal(signal.SIGCONT, replica(2))
        sleep(3)
        usual.kill()
    assert site.hops(), "nothing was banned"
    wide = [route for route in site.hops() if not route.endswith("/32")]
    return bool(wide), f"expected blackholes for the three flooded hosts alone; got {sorted(site.hops())}"


run(main)
