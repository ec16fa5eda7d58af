"""Promises A8 and A22: a victim whose groups ask for Flowspec gets a rule, and no blackhole.
Trigger: a customer's group has response = "flowspec". A group inside it has a high host_mbps and flowspec = true. A
flood passes the default pps.
Result: the victim is blackholed, though both of its groups ask for Flowspec. The control leaves flowspec = true out."""
from ban_site import LIMIT, ROUTES, Site, group, until
from actions_rig import CONTROL, run
from nodes import sleep


def main(root):
    inner = group("web", "10.0.5.0/24", host_mbps=5000, **{} if CONTROL else {"flowspec": True})
    site = Site(root, LIMIT + ROUTES + group("acme", "10.0.4.0/22", response="flowspec") + inner).up()
    site.flood("10.0.5.7", 4000, catch_up=0.05)
    assert until(lambda: site.hops() or site.filters(), 15), "nothing was banned"
    sleep(2)
    return bool(site.hops()), f"expected only a Flowspec rule; got blackholes {site.hops()} and rules {site.filters()}"


run(main)
