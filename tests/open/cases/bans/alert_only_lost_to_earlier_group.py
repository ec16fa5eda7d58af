"""Promises A5 and D11: members of a group with alert_only are never banned.
Trigger: two groups name the same /24. The first spells out alert_only = false, and the second has alert_only = true.
Result: the rules are accepted, and the member is blackholed. The control has the groups in the other order."""
from ban_site import LIMIT, ROUTES, Site, group, until
from actions_rig import CONTROL, run


def main(root):
    groups = [
        group("acme", "10.0.1.0/24", pps=1000, alert_only=False),
        group("never-ban", "10.0.1.0/24", alert_only=True),
    ]
    site = Site(root, LIMIT + ROUTES + "".join(groups[:: -1 if CONTROL else 1]))
    if "never-ban" in (checked := site.cli("check"))[1] and checked[0] != 0:
        return False, "the rules were refused"
    site.up().flood("10.0.1.7", 4000, catch_up=0.05)
    until(site.hops, 8)
    return bool(site.hops()), f"expected a refusal of the rules, or no ban; got {site.hops()}"


run(main)
