"""Promises U1 and U6: a confirmed order stands until a later one, and of opposite orders the later stands.
Trigger: a /22 and a host are diverted. An actor that is cut off is told to prolong both. Later, the other actors
confirm the unbans of one /24 of the /22, and of the host's /24. Then the cut heals.
Result: both /24s are diverted again. The control sends nothing to the actor that is cut off."""
from order_site import CONTROL, LIMIT, ROUTES, SCRUB, Site, replica, run, sleep, until

ORDERED, LIFTED = ["10.0.4.0/22", "10.0.1.7"], {"10.0.5.0/24", "10.0.1.0/24"}


def main(root):
    site = Site(root, LIMIT + ROUTES + SCRUB).up()
    for prefix in ORDERED:
        site.must("ban", prefix, "--response", "scrub", "--for", "1h")
    assert until(lambda: len(site.hops()) == 5, 10), site.hops()
    site.isolate(replica(2))
    for prefix in [] if CONTROL else ORDERED:
        order = {"prefix": prefix, "response": "scrub", "for_ms": 7_200_000}
        code, answer = site.call(replica(2), "/v1/ban", order, timeout=30)
        assert code == 504, (code, answer)
    sleep(3)
    for prefix in LIFTED:
        code, answer = site.order("unban", prefix)
        assert code == 200 and "warning" not in answer, (code, answer)
    assert until(lambda: len(site.hops()) == 3, 10), site.hops()
    site.heal()
    sleep(10)
    back = sorted(LIFTED & set(site.hops()))
    return back, f"expected no route for {sorted(LIFTED)}; the router has {back}, and the list {site.bans()}"


run(main)
