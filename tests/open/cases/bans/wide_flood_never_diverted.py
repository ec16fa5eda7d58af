"""Promise A23: a diversion may cover allowed addresses, and may be wider than shortest_v4.
Trigger: a group has ban_prefixes and a response that diverts. One flood is spread over a tracked /22, and one over a
/24 with an allowed host.
Result: neither is diverted. The control lowers shortest_v4 and has no allow list, neither of which should matter."""
from ban_site import LIMIT, ROUTES, SCRUB, Site, group, until
from actions_rig import CONTROL, run


def main(root):
    rules = (
        LIMIT
        + ("" if CONTROL else 'allow = ["10.0.1.53"]\n')
        + ROUTES
        + ("shortest_v4 = 22\n" if CONTROL else "")
        + SCRUB
    )
    site = Site(
        root,
        rules + group("acme", "10.1.0.0/22", "10.0.1.0/24", response="scrub", ban_prefixes=True),
        more_prefixes=["10.1.0.0/22"],
    ).up()
    site.flood("10.1.0.0/22", 4000)
    site.flood("10.0.1.0/24", 4000)
    until(lambda: len(site.hops()) == 5, 15)
    return len(site.hops()) != 5, f"expected five diverted /24s; got {site.hops()}"


run(main)
