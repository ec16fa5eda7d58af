"""P8, and the changelog: "All of a slow batch of sFlow samples is dated from the pause before it, so that it cannot
pass for a flood." A prefix runs at a steady share of its limit. Its samples are held for a while, and then all
arrive within a tenth of that time. No alert may be raised. Arguments, all optional: the share (0.3), the hold in ms
(1000), the batch's length in ms (100), aggregators (0)."""
import socket
import struct
import sys

from nodes import Cluster, P, isolated, now, sleep
from packets import frame, sflow


SHARE, HOLD, BATCH, AGGREGATORS = [*map(float, sys.argv[1:]), *(0.3, 1000, 100, 0)[len(sys.argv) - 1 :]]
LIMIT, RATE, TRIALS = 500_000, 100, 8


def main(root):
    c = Cluster(root, 3, 1000, int(AGGREGATORS), options=f"--threshold-pps {LIMIT}")
    with c.file.open("a") as f:
        f.write('\n[[input]]\nreplicas = [0]\nsflow = "127.0.0.1:6343"\n')
    c.up()
    out, numbers = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), iter(range(1, 10**7))

    def send(key, traffic_s, within_s, share=SHARE):
        """The samples of `traffic_s` seconds, evenly."""
        packet, count, began = frame(f"10.0.{key}.7", 500), round(share * LIMIT / RATE * traffic_s), now()
        for i in range(count):
            if (wait := began + within_s * i / count - now()) > 0.0005:
                sleep(wait)
            datagram = sflow(next(numbers), RATE, packet)
            uptime = struct.pack(">I", int(now() * 1000) % 2**32)  # As it leaves.
            out.sendto(datagram[:20] + uptime + datagram[24:], ("127.0.0.1", 6343))

    def flagged():
        return {
            a["prefix"]: a["peak"]["packets_per_s"] / LIMIT for a in c.call(("replica", 1), "/v1/alerts")[1]["alerts"]
        }

    send(200, 2, 2), send(201, 0.3, 0.3, share=3)
    assert set(flagged()) == {P(201)}, "set-up: only the real flood should be flagged"
    for key in range(TRIALS):
        send(key, 0.7, 0.7)
        sleep((HOLD - BATCH) / 1000)
        send(key, HOLD / 1000, BATCH / 1000)
        send(key, 0.3, 0.3)
    false = [peak for prefix, peak in flagged().items() if prefix != P(201)]
    if false:
        return (
            f"{len(false)} of {TRIALS} prefixes at a steady {SHARE} of the limit were flagged, at up to "
            f"{max(false):.1f} times the limit, "
            f"when {HOLD:.0f} ms of their sFlow samples arrived within {BATCH:.0f} ms"
        )
    print(f"none of {TRIALS} slow batches raised an alert")


isolated(main)
