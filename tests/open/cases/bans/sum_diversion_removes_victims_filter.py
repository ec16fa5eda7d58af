"""Promise A23: victims inside a diverted prefix still get their own bans.
Trigger: the manual's group, with response = "flowspec" and on_sum, also has ban_prefixes. A carpet on one /24 gets
its Flowspec rule.
The sum then passes its limit. Result: the rule is withdrawn while its flood goes on. In the control the flood is on
one host."""
from ban_site import LIMIT, ROUTES, SCRUB, Site, group, until
from actions_rig import CONTROL, run
from nodes import sleep


def main(root):
    site = Site(
        root,
        LIMIT
        + ROUTES
        + SCRUB
        + group("acme", "10.0.4.0/22", sum_pps=5000, response="flowspec", on_sum="scrub", ban_prefixes=True),
    ).up()
    to = "10.0.5.7" if CONTROL else "10.0.5.0/24"
    site.flood(to, 3000)
    assert until(site.filters, 15), "there was no Flowspec rule"
    site.flood(to, 6000)
    assert until(lambda: len(site.hops()) == 4, 15), site.hops()
    sleep(5)
    return not site.filters(), f"expected the Flowspec rule beside the four diversions; got rules {site.filters()}"


run(main)
