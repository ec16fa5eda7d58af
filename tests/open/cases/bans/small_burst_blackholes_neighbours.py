"""Promises A2 and A6: a burst that is smaller than a second of the limit is flagged and never banned.
Trigger: with ban_prefixes, a /24's usual traffic is 0.6 of its limit. One host gets a burst of 0.7 s of the limit.
Result: the whole /24 is blackholed. The control's burst is three times as large, and bans only the host."""
from ban_site import LIMIT, ROUTES, Site
from actions_rig import CONTROL, run
from nodes import sleep


def main(root):
    site = Site(root, LIMIT + "ban_prefixes = true\n" + ROUTES).up()
    for third in (1, 2, 3):
        usual = site.flood(f"10.0.{third}.128/25", 600, via=[3], catch_up=0.02)
        sleep(2)
        site.send(f"10.0.{third}.7", 3000, 2100 if CONTROL else 700)
        sleep(3)
        usual.kill()
    wide = [route for route in site.hops() if not route.endswith("/32")]
    return bool(wide), f"expected no neighbour to be blackholed for a burst on one host; got {sorted(site.hops())}"


run(main)
