"""Promises A2 and D18: only a proved victim is banned, and a host is never wider than its group's prefix or its
tracked prefix.
Trigger: host_v6_length is 64. A resolver in that /64 has a group of its own with a high limit, and another address
is tracked by itself.
A third address is flooded. Result: the /64 is blackholed, with both of those hosts, which had no flood. The control
floods another /64."""
from ipaddress import ip_address, ip_network

from ban_site import ROUTES, Site, frame6, group, until
from actions_rig import CONTROL, run
from nodes import sleep


def main(root):
    rules = (
        "[detect]\nhost_pps = 1000\nhost_v6_length = 64\n"
        + ROUTES
        + group("resolver", "2001:db8:0:1::53", host_pps=900000)
    )
    site = Site(root, rules, more_prefixes=["2001:db8:0:1::80/128"]).up()
    victim = "2001:db8:0:2::7" if CONTROL else "2001:db8:0:1::7"
    site.flood(None, 4000, frames=[frame6(victim)])
    until(lambda: site.hops("ipv6"), 10)
    sleep(1)
    assert site.hops("ipv6") or not CONTROL, "nothing was banned"
    cut_off = [
        a
        for a in ("2001:db8:0:1::53", "2001:db8:0:1::80")
        if any(ip_address(a) in ip_network(p) for p in site.hops("ipv6"))
    ]
    return (
        bool(cut_off),
        f"expected no blackhole over the two other hosts; got {sorted(site.hops('ipv6'))}, which covers {cut_off}",
    )


run(main)
