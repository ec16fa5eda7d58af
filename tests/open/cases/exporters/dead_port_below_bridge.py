#!/usr/bin/env python3
"""Promise P9 and W10: a mirror that stops arriving is reported, and so is a lost carrier.
Trigger: the input is a bridge of two mirror ports, and one of them loses its carrier.
Result: nothing is reported.
"""
import time

from inputs_site import CONTROL, ip, mirror
from routers import VICTIM, Cluster, Stream, udp, until, verdict

cluster = Cluster()
taps = [mirror(f"mirror{i}") for i in range(2)]
if not CONTROL:
    ip("link add br0 type bridge", "link set mirror0 master br0", "link set mirror1 master br0", "link set br0 up")
cluster.begin(
    1,
    inputs="".join(f'[[input]]\ninterface = "{name}"\n' for name in (("mirror0", "mirror1") if CONTROL else ("br0",))),
)
for tap in taps:
    Stream(lambda tap=tap: tap.send(udp(VICTIM)), 200)
time.sleep(6)
since = time.monotonic()
ip("link set tap-mirror1 down")
reported = until(lambda: cluster.reported(since), 10)
verdict(not reported, f"expected a cause for a mirror port that has had no carrier for 10 s; reported: {reported}")
