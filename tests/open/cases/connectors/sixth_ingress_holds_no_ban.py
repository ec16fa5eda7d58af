"""P11: a ban ends only once the flood's ingresses have been heard without it.

A large flood enters by five ingresses, and then goes on by a sixth alone, at three times the limit. That ingress is
killed. The ban ends after its linger, though the flood goes on. With --control the first part enters by four ingresses,
and the ban stays.
"""

from routed_site import CONTROL, FlowRouter, Site, now, run, sleep, until

RULES = """[detect]
detect_within_ms = 10000
[actions]
json_lines = "lines"
linger_ms = 7000
[[group]]
name = "by-prefix"
prefixes = ["10.0.1.0/24"]
pps = 10000
[[group]]
name = "by-host"
prefixes = ["10.0.2.0/24"]
host_pps = 10000
"""
VICTIMS = {"10.0.1.7/32", "10.0.2.7/32"}


def main(root):
    routers = [FlowRouter(1 + replica, replica) for replica in range(6)]
    site = Site(root, RULES, routers, replicas=6).up()
    hosts, first = [victim.removesuffix("/32") for victim in VICTIMS], routers[: 4 if CONTROL else 5]
    large = [(router, router.add(host, 500_000)) for router in first for host in hosts]
    sleep(8)
    for host in hosts:
        routers[5].add(host, 30_000)
    for router, stream in large:
        router.streams.remove(stream)
    sleep(20)
    assert set(site.bans()) == VICTIMS, "the sixth ingress alone does not keep the bans"
    print([alert["ingresses"] for alert in site.alerts()])
    site.kill(("replica", 5))
    killed = now()
    until(lambda: not site.bans() or sleep(0.2), 25)
    ended = sorted(VICTIMS - set(site.bans()))
    return (
        ended,
        f"expected both bans to stay while their only ingress is dead; {ended} ended in {now() - killed:.0f} s",
    )


run(main)
