"""P11: a ban needs proof that its victim was over the limit, and later rules never ban what those of its time spared.

Two hosts get 100,000 pps under limits of a million. The traffic ends, and then the limits are lowered to 10,000. The
router's flow records come after that, and both hosts are banned. With --control the limits were low all along, and
`allow` spared the hosts until the change.
"""

from routed_site import CONTROL, FlowRouter, Site, run, sleep


def rules(limit, allow):
    return f"""[detect]
detect_within_ms = 100000
allow = {allow}
[actions]
json_lines = "lines"
[[group]]
name = "by-prefix"
prefixes = ["10.0.1.0/24"]
pps = {limit}
[[group]]
name = "by-host"
prefixes = ["10.0.2.0/24"]
host_pps = {limit}
"""


def main(root):
    router = FlowRouter(1, 0, timeout_s=15)
    site = Site(root, rules(10_000, ["10.0.0.0/22"]) if CONTROL else rules(1_000_000, []), [router]).up()
    streams = [router.add(host, 100_000) for host in ("10.0.1.7", "10.0.2.7")]
    sleep(5)
    for stream in streams:
        router.streams.remove(stream)
    sleep(3)
    site.rules(rules(10_000, []))
    site.must("apply")
    assert all(stream in router.cache for stream in streams), "the records left before the change"
    sleep(12)
    assert site.get("totals?prefix=10.0.1.0/24")["totals"][0]["packets"] > 400_000, "the records were not counted"
    bans = sorted(site.bans())
    return bans, f"expected no ban for traffic that the rules of its time let pass; got {bans}"


run(main)
