"""Promise A24: an on_sum diversion lasts until linger_ms after the sum was over its limit.
Trigger: a group is diverted, which hides its flood. The group is renamed, and nothing else changes.
Result: the diversion is withdrawn. The control changes a comment."""
from ban_site import ROUTES, SCRUB, Site, group, until
from actions_rig import CONTROL, run
from nodes import sleep


def main(root):
    def rules(name):
        return (
            "[actions]\nlinger_ms = 600000\n"
            + ROUTES
            + SCRUB
            + group(name, "10.0.4.0/22", sum_pps=1000, on_sum="scrub")
        )

    site = Site(root, rules("acme")).up()
    site.burst("10.0.4.0/22", 4000, 3, catch_up=0.1)
    assert until(lambda: len(site.hops()) == 4, 10), site.hops()
    site.apply(rules("acme") + "# a comment\n" if CONTROL else rules("acme-ltd"))
    sleep(6)
    return len(site.hops()) != 4, f"expected the four diversions to stay; the router has {site.hops()}"


run(main)
