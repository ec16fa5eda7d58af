"""Promise A8: with flowspec, a flood of one kind gets a rule for that kind, and no blackhole.
Trigger: a group has flowspec and ban_prefixes, and [detect] has a host_pps that no host reaches. NTP is spread over
the /24.
Result: the whole /24 is blackholed. The control has no host_pps, and gets the rule."""
from ban_site import LIMIT, ROUTES, Site, group, until
from actions_rig import CONTROL, run
from nodes import sleep


def main(root):
    hosts = "" if CONTROL else "host_pps = 800\n"
    site = Site(
        root, LIMIT + hosts + ROUTES + group("acme", "10.0.1.0/24", pps=1000, flowspec=True, ban_prefixes=True)
    ).up()
    site.flood("10.0.1.0/24", 4000)
    assert until(lambda: site.hops() or site.filters(), 15), "nothing was banned"
    sleep(3)
    return (
        bool(site.hops()),
        f"expected only a rule for UDP from port 123; got blackholes {site.hops()} and rules {site.filters()}",
    )


run(main)
