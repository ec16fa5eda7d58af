"""Promise: sampled traffic under its limit is flagged with a chance below 1 in 65 million (D14, D3).
Trigger: 40 prefixes each get 0.9 of `mbps` under sFlow, as a mix of packets of 9,000 and of 64 bytes. Samples come
at random.
Result: some prefixes are flagged within 90 s. The control carries the same bytes in packets of 1,500 and of 64.
With --hosts the limit is `host_mbps`, which the meters also use to prove bans.
"""
import random

import sys
import time
from flags_rig import CONTROL, Router, Site, at, host, run
from nodes import P

RATE, PREFIXES, SECONDS = 1000, 40, 90
SAMPLES = {1500: 60, 64: 200} if CONTROL else {9000: 10, 64: 200}  # In a second, for each prefix, by size.
MBPS = round(sum(size * n for size, n in SAMPLES.items()) * RATE * 8 / 0.9 / 1e6)


def poisson(dice, mean):
    count = 0
    while (mean := mean - dice.expovariate(1)) > 0:
        count += 1
    return count


def case(root):
    limit = "host_mbps" if "--hosts" in sys.argv else "mbps"
    site, dice = Site(
        root, f'[detect]\n{limit} = {MBPS}\n[actions]\njson_lines = "{root}/actions.jsonl"'
    ), random.Random(1)
    router = Router(site, RATE, "exporter_hold_ms = 100\nexporter_mtu = 9000")
    site.up()
    start = last = time.time()
    while last < start + SECONDS:
        batch = [
            (host(n), size)
            for n in range(PREFIXES)
            for size, rate in SAMPLES.items()
            for _ in range(poisson(dice, rate / 10))
        ]
        at(last + 0.1)  # A batch that is late is not made up for, so the true rate is never above 0.9.
        last = time.time()
        router.send(batch)
    assert site.read(1, [P(1)])[1][P(1)][0] > 0, "no sample was counted"
    alerts = [(a["prefix"], round(a["rate"]["bits_per_s"] / 1e6)) for a in site.alerts(1)]
    bans = [ban["prefix"] for ban in site.call(("replica", 0), "/v1/bans")[1].get("bans", [])]
    return (
        alerts,
        (
            f"expected no alert for {0.9 * MBPS:.0f} Mbit/s against {MBPS}; got {len(alerts)}, as (prefix, Mbit/s)"
            f" {alerts[:3]}, and the bans {bans}"
        ),
    )


run(case)
