"""Promises A15 and U1: bans that all actors allow stay in force, and an actor that is merely behind suspends none.
Trigger: a /22 is diverted by hand. announce_length_v4 goes from 24 to 23, and one actor has yet to reload.
Result: the router has no route for any of the /22, though both rules allow the order. The control reloads all."""
from order_site import CONTROL, LIMIT, ROUTES, SCRUB, Site, replica, run, sleep, until


def main(root):
    site = Site(root, LIMIT + ROUTES + SCRUB, speakers=(0, 2)).up()
    site.must("ban", "10.0.4.0/22", "--response", "scrub")
    assert until(lambda: len(site.hops()) == 4, 10), site.hops()
    hosts = [0, 1, 2, 3] if CONTROL else [0, 1, 3]
    site.rules(LIMIT + ROUTES + SCRUB.replace("= 24", "= 23"), hosts=hosts)
    for host in hosts:
        code, answer = site.call(replica(host), "/v1/reload", {}, timeout=20)
        assert code == 200, answer
    sleep(4)
    is_diverted = until(site.hops, 18)
    suspended = [it["prefix"] for it in site.listing()["suspended"]]
    return not is_diverted, f"expected the /22 to stay diverted; got {sorted(site.hops())}, and {suspended} suspended"


run(main)
