"""Promise I14: a ban lasts for at least two intervals after its last flow record.
Trigger: a host has host_pps, and a record shows five times that over 15 s. linger_ms is shorter than two intervals.
Result: the ban ends after little more than one interval. In the control the same figure is the prefix's limit."""
from ban_site import FlowSite, ROUTES, until
from actions_rig import CONTROL, run
from nodes import now


def main(root):
    site = FlowSite(
        root, f"[detect]\n{'pps' if CONTROL else 'host_pps'} = 1000\n[actions]\nlinger_ms = 15000\n" + ROUTES
    ).up()
    site.idle(16)
    site.export(("10.0.1.7", 75000, 15))
    last = now()
    assert until(site.hops, 5), "nothing was banned"
    while site.hops() and now() - last < 29:
        site.idle(1)
    return (
        now() - last < 28,
        f"expected the ban to last 30 s after the record; after {now() - last:.0f} s the router has {site.hops()}",
    )


run(main)
