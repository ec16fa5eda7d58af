#!/usr/bin/env python3
"""Promise I3: frames that the capture port drops for their size count in traffic_dropped, and are reported as
input_drops.
Trigger: the mirror also carries ARP, at a higher rate than the frames that are too large.
Result: the drops are put down to the ARP frames, which were not dropped. Nothing is reported.
"""
import struct
import time

from inputs_site import CONTROL, MACS, ip, mirror
from routers import VICTIM, Cluster, Stream, udp, verdict

cluster = Cluster()
tap = mirror()
ip("link set tap-mirror0 mtu 9000")
cluster.begin(1, inputs='[[input]]\ninterface = "mirror0"')
Stream(lambda: tap.send(udp("10.0.0.1")), 200)
if not CONTROL:
    Stream(lambda: tap.send(MACS + b"\x08\x06" + struct.pack("!HHBBH", 1, 0x800, 6, 4, 1) + bytes(38)), 300)
time.sleep(3)
since = time.monotonic()
for _ in range(500):
    try:
        tap.send(udp(VICTIM, 8000))
    except OSError:  # A veth tells the sender of its peer's drop.
        pass
    time.sleep(0.01)
time.sleep(2)
dropped, reported = cluster.metric("traffic_dropped"), cluster.reported(since)
lost = 500 - cluster.total("192.0.2.0/24")[1]
verdict(dropped < 0.9 * lost, f"expected {lost} lost frames in traffic_dropped; got {dropped}; reported: {reported}")
