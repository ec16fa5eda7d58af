"""Promise A22: a victim gets the response of its longest matching group, under whichever limit.
Trigger: a group for part of a tracked /24 has response = "flowspec" and a limit on SYNs. An NTP flood passes the
/24's limit.
Result: the victim is blackholed. In the control the group names the whole /24."""
from ban_site import LIMIT, ROUTES, Site, group, until
from actions_rig import CONTROL, run
from nodes import sleep


def main(root):
    acme = group("acme", "10.0.1.0/24" if CONTROL else "10.0.1.0/28", response="flowspec")
    site = Site(root, LIMIT + ROUTES + acme + '[[group.limit]]\nmatch = { tcp_flags = "syn" }\nhost_pps = 500\n').up()
    site.flood("10.0.1.7", 4000)
    assert until(lambda: site.hops() or site.filters(), 15), "nothing was banned"
    sleep(3)
    return bool(site.hops()), f"expected only a Flowspec rule; got blackholes {site.hops()} and rules {site.filters()}"


run(main)
