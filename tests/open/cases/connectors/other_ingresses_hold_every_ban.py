"""P11: a ban ends once its flood's ingresses have been heard without the flood for `linger_ms`.

A flood enters by replica 0 alone, and ends. Meanwhile 17 other replicas, which never carried it, are stopped. The ban
stays. With --control only 16 are stopped, and it ends in time.
"""

from routed_site import CONTROL, SflowRouter, Site, now, run, sleep, until

RULES = '[detect]\npps = 10000\ndetect_within_ms = 10000\n[actions]\njson_lines = "lines"\nlinger_ms = 5000\n'
STOPPED, VICTIM = 16 if CONTROL else 17, "10.0.1.7/32"


def main(root):
    router = SflowRouter(1, 0)
    site = Site(root, RULES, [router], replicas=36, aggregators="127.1.0.1").up(60)
    flood = router.add("10.0.1.7", 100_000)
    assert until(lambda: VICTIM in site.bans(), 20), "the flood is not banned"
    assert [ingress["replica"] for ingress in site.alerts()[0]["ingresses"]] == [0]
    site.kill(*site.nodes("replica")[-STOPPED:], sig=15)
    sleep(3)
    router.streams.remove(flood)
    ended = now()
    until(lambda: VICTIM not in site.bans() or sleep(0.2), 40)
    ban, waited = site.bans().get(VICTIM), now() - ended
    assert not any(alert["active"] for alert in site.alerts()), "the end of the flood was not seen"
    print(*(problem for problem in site.problems() if "unconfirmed" in problem))
    got = f"it stands after {waited:.0f} s, with confirmed = {ban['confirmed']}" if ban else f"it took {waited:.0f} s"
    return ban, f"expected the ban to end 5 s after its flood, while {STOPPED} other ingresses are stopped; {got}"


run(main)
