"""Promise A8: with flowspec, a flood of one kind gets a rule for that kind, and no blackhole.
Trigger: 901 hosts of one tracked /22 each get three times the limit, all of it NTP.
Result: many of them are blackholed. The control floods 51 hosts."""
from ban_site import ROUTES, Site, group
from actions_rig import CONTROL, run
from nodes import sleep
from traffic import ETHERNET, NTP, packet


def main(root):
    hosts = 51 if CONTROL else 901
    rules = ROUTES + "max_announcements = 1000\nflowspec = true\n" + group("acme", "10.1.0.0/22", pps=5)
    site = Site(root, rules, more_prefixes=["10.1.0.0/22"]).up()
    site.burst(
        None,
        15 * hosts,
        15,
        frames=[ETHERNET + packet(f"10.1.{i >> 8}.{i & 255}", **NTP) for i in range(hosts)],
        catch_up=0.2,
    )
    sleep(10)
    assert site.filters() or site.hops(), "nothing was banned"
    return (
        bool(site.hops()),
        (
            f"expected {hosts} Flowspec rules and no blackhole; got {len(site.filters())} rules and"
            f" {len(site.hops())} blackholes"
        ),
    )


run(main)
