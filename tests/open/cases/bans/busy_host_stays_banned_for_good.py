"""Promises A4 and A7: a ban ends linger_ms after its flood, and a host with its own host_pps is not banned for its
prefix's pps.
Trigger: a resolver's usual traffic is over its prefix's pps and far under its host_pps. A flood of 2 s passes the
prefix's mbps.
Result: the usual traffic renews the ban for as long as it is seen. In the control the prefix's pps is above the
usual traffic."""
from ban_site import ROUTES, Site, group, until
from actions_rig import CONTROL, run
from nodes import sleep


def main(root):
    rules = f"[detect]\npps = {100000 if CONTROL else 500}\nmbps = 5\n[actions]\nlinger_ms = 3000\n"
    site = Site(root, rules + ROUTES + group("resolver", "10.0.1.53", host_pps=900000)).up()
    site.flood("10.0.1.53", 2000, port=53, size=60, catch_up=0.5)
    sleep(3)
    assert not site.hops(), "the usual traffic was banned"
    site.burst("10.0.1.53", 1500, 2, source_port=123, size=1400, catch_up=0.1)
    assert until(site.hops, 5), "the flood was not banned"
    ended = until(lambda: not site.hops(), 28)
    return not ended, f"expected the ban to end 3 s after the flood; 28 s after it the router has {site.hops()}"


run(main)
