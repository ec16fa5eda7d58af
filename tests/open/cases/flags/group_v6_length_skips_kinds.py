"""Promise: the addresses of each IPv6 prefix of `host_v6_length` are one host (D18, docs/hosts.md).
Trigger: a group sets `host_v6_length = 64`, and a [[detect.limit]] has `host_pps` for UDP.
One /64 of the group gets five times that limit, over 50 addresses.
Result: it is never flagged. The control sets the length in [detect].
"""
from flags_rig import CONTROL, Site, at, flow, host, run
from nodes import sleep

LIMIT, TRACKED, LENGTH = 10_000, "2001:db8:1::/48", "host_v6_length = 64"


def case(root):
    site = Site(root, "")
    site.capture(
        0, flow(host(0), 200, 0, 10) + [p for n in range(1, 51) for p in flow(f"2001:db8:1:2::{n:x}", LIMIT / 10, 1, 2)]
    )
    code, text = site.up().cli("prefixes", "add", TRACKED)
    assert code == 0, text
    site.apply(
        f'[detect]\n{LENGTH * CONTROL}\n[[detect.limit]]\nmatch = {{ protocol = "udp" }}\nhost_pps = {LIMIT}\n'
        f'[[group]]\nname = "homes"\nprefixes = ["{TRACKED}"]\n{LENGTH}'
    )
    sleep(2)
    at(site.play() + 4)
    assert site.read(1, [TRACKED])[1][TRACKED][1] == 10 * LIMIT, "the flood was not counted"
    alerts = [a["prefix"] for a in site.alerts(1)]
    return not alerts, f"expected an alert for 50,000 pps of UDP to 2001:db8:1:2::/64; got {alerts}"


run(case)
