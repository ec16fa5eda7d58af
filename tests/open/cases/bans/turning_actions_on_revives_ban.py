"""Promises A1 and U3: a ban that has been lifted needs a new proof, and an unban lifts a ban.
Trigger: a flood is banned and ends. One actor is restarted. The actions are turned off, which lifts the ban, so its
unban gets 404.
Result: when they are turned on again, the ban comes back with no traffic. The control has no restart, and it does
not."""
from ban_site import LIMIT, ROUTES, Site, until
from actions_rig import CONTROL, run
from nodes import sleep


def main(root):
    acting = LIMIT + "[actions]\nlinger_ms = 600000\n" + ROUTES
    site = Site(root, acting).up()
    site.send("10.0.1.7", 4000, 6000)
    assert until(site.hops, 10), "nothing was banned"
    sleep(6)
    if not CONTROL:
        site.restart(2)
    site.apply(LIMIT)
    assert until(lambda: not site.hops(), 20), "the route stayed"
    code, answer = site.order("unban", "10.0.1.7")
    site.apply(acting)
    until(site.hops, 6)
    return bool(site.hops()), f"expected no route; the unban gave {code} {answer}, and the router now has {site.hops()}"


run(main)
