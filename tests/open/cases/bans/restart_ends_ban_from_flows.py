"""Promises I14 and A14: a ban lasts for at least two intervals after its last flow record, whichever actors run.
Trigger: a record shows five times the limit over 25 s, and linger_ms is 10000. The actors are restarted in turn.
Result: the ban ends before the next record is due. The control has no restart."""
from ban_site import FlowSite, LIMIT, ROUTES, until
from actions_rig import CONTROL, run
from nodes import now


def main(root):
    site = FlowSite(root, LIMIT + "[actions]\nlinger_ms = 10000\n" + ROUTES).up()
    site.idle(26)
    site.export(("10.0.1.7", 125000, 25))
    last = now()
    assert until(site.hops, 5), "nothing was banned"
    site.idle(3)
    if not CONTROL:
        site.restart(0, 1, 2)
    while site.bans() != [] and now() - last < 45:
        site.idle(1)
    return (
        now() - last < 44,
        f"expected the ban to last 50 s after the record; after {now() - last:.0f} s the list has {site.bans()}",
    )


run(main)
