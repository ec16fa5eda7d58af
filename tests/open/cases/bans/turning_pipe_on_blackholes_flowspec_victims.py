"""Promise A8: with flowspec, a flood of one kind gets a rule for that kind, and no blackhole.
Trigger: a victim has its Flowspec rule. Applied rules turn the pipe off, and on again. flowspec is true throughout.
Result: the victim is blackholed. The control turns the JSON file off and on."""
from ban_site import LIMIT, ROUTES, Site, until
from actions_rig import CONTROL, run
from nodes import sleep


def main(root):
    lines = f'json_lines = "{root}/lines"\n'
    rules = LIMIT + "[actions]\n" + lines + ROUTES + "flowspec = true\n"
    site = Site(root, rules).up()
    site.flood("10.0.1.7", 4000, catch_up=0.05)
    assert until(site.filters, 10) and not site.hops(), "the flood got no rule"
    site.apply(rules.replace(lines if CONTROL else 'pipe = "commands"\n', ""))
    sleep(2)
    site.apply(rules)
    sleep(8)
    return (
        bool(site.hops()),
        f"expected the Flowspec rule again; got blackholes {site.hops()} and rules {site.filters()}",
    )


run(main)
