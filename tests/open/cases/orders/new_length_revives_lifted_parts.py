"""Promise U1: a confirmed order stands until a later one.
Trigger: a /22 is diverted as four /24s. The first two are unbanned. Then announce_length_v4 goes from 24 to 23.
Result: their /23 is diverted again, though all of it was unbanned. The control unbans that /23 with one order."""
from order_site import CONTROL, LIMIT, ROUTES, SCRUB, Site, run, sleep, until


def main(root):
    site = Site(root, LIMIT + ROUTES + SCRUB).up()
    site.must("ban", "10.0.4.0/22", "--response", "scrub")
    for prefix in ["10.0.4.0/23"] if CONTROL else ["10.0.4.0/24", "10.0.5.0/24"]:
        site.must("unban", prefix)
    assert until(lambda: sorted(site.hops()) == ["10.0.6.0/24", "10.0.7.0/24"], 10), site.hops()
    site.apply(LIMIT + ROUTES + SCRUB.replace("= 24", "= 23"))
    sleep(6)
    routes = sorted(site.hops())
    return "10.0.4.0/23" in routes, f"expected no route for the two unbanned /24s; got {routes}"


run(main)
