"""Promises A8 and A14: a victim gets more rules while the rest is over the limit, and new actors take the bans over.
Trigger: a victim has four Flowspec rules, which hide their traffic. New rules name another actor. A fifth kind of
flood begins.
Result: no route drops it, and status says nothing. In the control the actor stays, and the rules widen to all UDP."""
from ban_site import LIMIT, ROUTES, Site, until
from actions_rig import CONTROL, run
from nodes import sleep


def main(root):
    def rules(actor):
        return LIMIT + f"[actions]\nlinger_ms = 600000\nactors = [{actor}]\n" + ROUTES + "flowspec = true\n"

    site = Site(root, rules(0), speakers=(0, 1)).up()
    for count, port in enumerate((19, 123, 389, 1900), 1):
        flood = site.flood("10.0.1.7", 4000, source_port=port, size=468, catch_up=0.2)
        assert until(lambda: len(site.filters()) == count, 15), site.filters()
        flood.kill()
        sleep(1)
    sleep(4)
    site.apply(rules(0) + "# a comment\n" if CONTROL else rules(1))
    sleep(2)
    site.flood("10.0.1.7", 4000, source_port=11211, size=468, catch_up=0.2)
    dropped = until(lambda: site.hops() or any("11211" in rule or "port" not in rule for rule in site.filters()), 22)
    said = [line for line in site.problems() if "10.0.1." in line]
    return (
        not dropped,
        f"expected a route that drops UDP from port 11211; status says {said}; the router has {site.filters()}",
    )


run(main)
