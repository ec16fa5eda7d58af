"""Promises A7 and A8: a rule drops only a kind that is over the limit, and a host with its own host_pps is not held
to its prefix's pps.
Trigger: a resolver's usual DNS is over its prefix's pps and far under its host_pps. An NTP flood passes the prefix's
mbps.
Result: a Flowspec rule discards the resolver's DNS too. In the control the prefix's pps is above the usual traffic."""
from ban_site import ROUTES, Site, group, until
from actions_rig import CONTROL, run
from nodes import sleep


def main(root):
    rules = f"[detect]\npps = {100000 if CONTROL else 500}\nmbps = 5\n"
    site = Site(root, rules + ROUTES + "flowspec = true\n" + group("resolver", "10.0.1.53", host_pps=900000)).up()
    site.flood("10.0.1.53", 2000, port=53, size=60, catch_up=0.5)
    sleep(4)
    assert not site.filters(), "the usual traffic was banned"
    site.flood("10.0.1.53", 1500, source_port=123, size=1400, catch_up=0.1)
    assert until(site.filters, 10), "the flood got no rule"
    sleep(3)
    wrong = [rule for rule in site.filters() if "123" not in rule] + list(site.hops())
    return bool(wrong), f"expected only a rule for UDP from port 123; got {site.filters()}"


run(main)
