"""Promises A2 and A4: a host that passed its limit for confirm_ms stays banned for linger_ms.
Trigger: a host gets three times its limit for 12 s. confirm_ms is then raised from 1 s to 5 s, which that flood
passes threefold too.
Result: the ban is lifted. The control has 5 s from the start, and keeps the ban."""
from ban_site import LIMIT, ROUTES, Site, until
from actions_rig import CONTROL, run


def main(root):
    def rules(confirm):
        return LIMIT + f"[actions]\nlinger_ms = 600000\nconfirm_ms = {confirm}\n" + ROUTES

    site = Site(root, rules(5000 if CONTROL else 1000) + "# first\n").up()
    site.burst("10.0.1.7", 3000, 12, catch_up=0.1)
    assert site.hops(), "nothing was banned"
    site.apply(rules(5000))
    lifted = until(lambda: not site.hops(), 8)
    return lifted, f"expected the ban to stay; the router has {site.hops()}"


run(main)
