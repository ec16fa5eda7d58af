"""Promise A8: with flowspec, a flood of one kind gets a rule for that kind, and no blackhole.
Trigger: a victim in a group with flowspec = true has its rule, which hides the flood. The group is renamed, and
nothing else changes.
Result: the rule is replaced by a blackhole. The control changes a comment."""
from ban_site import LIMIT, ROUTES, Site, group, until
from actions_rig import CONTROL, run
from nodes import sleep


def main(root):
    def rules(name):
        return LIMIT + ROUTES + group(name, "10.0.1.0/24", pps=1000, flowspec=True)

    site = Site(root, rules("acme")).up()
    site.send("10.0.1.7", 4000, 6000)
    assert until(site.filters, 10) and not site.hops(), "the flood got no rule"
    sleep(4)
    site.apply(rules("acme") + "# a comment\n" if CONTROL else rules("acme-ltd"))
    until(site.hops, 6)
    return (
        bool(site.hops()),
        f"expected the Flowspec rule to stay; got blackholes {site.hops()} and rules {site.filters()}",
    )


run(main)
