"""CHANGELOG.md: a flood that the rules of its time spared is never banned by later ones.

Two allowed hosts get ten times their limit. The traffic ends, `allow` is taken away, and the actors restart one by one.
The router's flow records come after that, and both hosts are banned. With --applies, four more harmless changes take
the place of the restarts. With --control there are neither, and nobody is banned.
"""

import sys

from routed_site import CONTROL, FlowRouter, Site, run, sleep


def rules(allow, change=0):
    return f"""[detect]
detect_within_ms = {100_000 + change}
allow = {allow}
[actions]
json_lines = "lines"
[[group]]
name = "by-prefix"
prefixes = ["10.0.1.0/24"]
pps = 10000
[[group]]
name = "by-host"
prefixes = ["10.0.2.0/24"]
host_pps = 10000
"""


def main(root):
    router = FlowRouter(1, 3, timeout_s=20)
    site = Site(root, rules(["10.0.0.0/22"]), [router], replicas=4).up()
    streams = [router.add(host, 100_000) for host in ("10.0.1.7", "10.0.2.7")]
    sleep(6)
    for stream in streams:
        router.streams.remove(stream)
    sleep(2)
    applies = "--applies" in sys.argv and not CONTROL
    for change in range(5 if applies else 1):
        site.rules(rules([], change))
        site.must("apply")
        sleep(0.5)
    for actor in [] if CONTROL or applies else site.nodes("replica")[:3]:
        site.kill(actor, sig=15)
        site.start(actor)
        assert site.ready(actor), "an actor did not come back"
    assert all(stream in router.cache for stream in streams), "the records left too early"
    sleep(16)
    assert site.get("totals?prefix=10.0.1.0/24")["totals"][0]["packets"] > 500_000, "the records were not counted"
    bans = sorted(site.bans())
    return bans, f"expected no ban for traffic that was allowed when it passed; got {bans}"


run(main)
