"""Promise A4: a ban ends when its address has not been over the limit for linger_ms.
Trigger: a victim is banned with linger_ms = 30000. The actor is restarted, and linger_ms is then raised to an hour.
Result: the ban still ends after 30 s. The control has no restart, and there it lasts the hour."""
from ban_site import LIMIT, ROUTES, Site, until
from actions_rig import CONTROL, run
from nodes import now


def main(root):
    def rules(linger):
        return LIMIT + f"[actions]\nactors = [0]\nlinger_ms = {linger}\n" + ROUTES

    site = Site(root, rules(30000)).up()
    site.send("10.0.1.7", 4000, 4000)
    end = now() + 36
    assert until(site.hops, 10), "nothing was banned"
    if not CONTROL:
        site.restart(0)
    site.apply(rules(3600000))
    assert site.ban_of("10.0.1.7/32"), "the ban ended before the new rules came"
    ended = until(lambda: not site.hops(), end - now())
    return ended, f"expected the ban to last an hour; 36 s after the flood the router has {site.hops()}"


run(main)
