"""Promises A5 and A15: nothing is done for an allowed address, and only bans that the rules allow are in force.
Trigger: a host's traffic gets its /24 diverted. One actor is restarted. The host is then put on the allow list.
Result: the /24 stays diverted for the rest of linger_ms. The control has no restart, and the diversion ends at once."""
from ban_site import LIMIT, ROUTES, SCRUB, Site, group, until
from actions_rig import CONTROL, run
from nodes import sleep


def main(root):
    rest = "[actions]\nlinger_ms = 600000\n" + ROUTES + SCRUB + group("acme", "10.0.1.0/24", response="scrub")
    site = Site(root, LIMIT + rest).up()
    site.burst("10.0.1.7", 4000, 2)
    assert until(site.hops, 10), "nothing was diverted"
    sleep(6)
    if not CONTROL:
        site.restart(2)
    site.apply(LIMIT + 'allow = ["10.0.1.7"]\n' + rest)
    until(lambda: not site.hops(), 22)
    return bool(site.hops()), f"expected no route once the only victim is allowed; got {site.hops()}"


run(main)
