"""Promises H3 and D15: a record names the limit that the attack passed, and that limit's rule.
Trigger: 3,000 pps pass the default limit of 1,000 pps. The operator then gives the customer a group with 50,000 pps.
Result: the record says that the attack passed the new group's limit, which is far over its peak. In the control the
group is for another /24."""
from record_site import ACTIONS, LIMIT, Site, group
from actions_rig import CONTROL, run
from nodes import sleep


def main(root):
    site = Site(root, LIMIT + ACTIONS).up()
    sender = site.flood("10.0.1.7", 3000)
    sleep(3)
    site.apply(LIMIT + group("acme", "10.0.2.0/24" if CONTROL else "10.0.1.0/24", pps=50000) + ACTIONS)
    sleep(1)
    sender.kill()
    attack = site.ended(prefix="10.0.1.7")[-1]
    peak, limit = attack["peak"]["packets_per_s"], attack["limit"]["packets_per_s"]
    return (
        limit > peak,
        (
            f"expected the limit that was passed, 1,000 pps; got {limit:.0f} pps by the rule {attack['rule']}, "
            f"a peak of {peak:.0f} pps, and the actions {[one['action'] for one in attack['actions']]}"
        ),
    )


run(main)
