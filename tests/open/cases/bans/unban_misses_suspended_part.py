"""Promise U9: the unban of a prefix lifts the diversions inside it.
Trigger: a /22 is diverted by hand as four /24s. One /24 is retired while the /22 is unbanned, and is then tracked
again.
Result: its diversion comes back after the confirmed unban, with no end. The control retires it after the unban."""
from ban_site import LIMIT, ROUTES, SCRUB, Site, until
from actions_rig import CONTROL, run
from nodes import sleep


def main(root):
    site = Site(root, LIMIT + ROUTES + SCRUB).up()
    site.must("ban", "10.0.4.0/22", "--response", "scrub")
    assert until(lambda: len(site.hops()) == 4, 10), site.hops()
    steps = [("prefixes", "retire", "10.0.5.0/24"), ("unban", "10.0.4.0/22")]
    for words in reversed(steps) if CONTROL else steps:
        site.must(*words)
        sleep(2)
    assert until(lambda: not site.hops(), 10), site.hops()
    site.must("prefixes", "add", "10.0.5.0/24")
    until(site.hops, 6)
    return bool(site.hops()), f"expected no route after the unban of the /22; got {site.hops()}"


run(main)
