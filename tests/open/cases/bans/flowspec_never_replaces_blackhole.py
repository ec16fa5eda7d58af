"""Promises A22 and A26: a victim gets its group's response, and applied rules take effect at once.
Trigger: a victim is blackholed. While its flood is still seen, its group's response is changed to "flowspec".
Result: it stays blackholed for as long as the flood lasts. In the control the new response is a diversion, which
does take over."""
from ban_site import LIMIT, ROUTES, SCRUB, Site, group, until
from actions_rig import CONTROL, run


def main(root):
    def rules(response):
        return (
            LIMIT + "[actions]\nlinger_ms = 5000\n" + ROUTES + SCRUB + group("acme", "10.0.1.0/24", response=response)
        )

    site = Site(root, rules("blackhole")).up()
    site.flood("10.0.1.7", 3000, catch_up=0.05)
    assert until(site.hops, 10), "nothing was banned"
    site.apply(rules("scrub" if CONTROL else "flowspec"))
    changed = until(lambda: "10.0.1.7/32" not in site.hops(), 25)
    return not changed, f"expected the new response within 25 s; got routes {site.hops()} and rules {site.filters()}"


run(main)
