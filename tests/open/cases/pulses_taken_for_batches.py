"""A pulsed flood (5 times the limit for 100 ms of each second) through an otherwise quiet router, which sends each
sample at once: from the third pulse on none is flagged. Each pulse has another victim. --control: a pulse each 1.3
s."""
import os
import socket
import struct
import sys
from nodes import Cluster, P, isolated, now, sleep
from packets import frame, sflow

PERIOD, LIMIT, RATE, PULSES = 1.3 if "--control" in sys.argv else 1, 500_000, 1000, 15


def main(root):
    c = Cluster(root, 3, 1000, options=f"--threshold-pps {LIMIT}")
    with c.file.open("a") as f:
        f.write('\n[[input]]\nreplicas = [0]\nsflow = "127.0.0.1:6343"\n')
    c.up()
    os.sched_setscheduler(0, os.SCHED_FIFO | os.SCHED_RESET_ON_FORK, os.sched_param(1))  # A router keeps its pace.
    out, samples, datagrams = (
        socket.socket(socket.AF_INET, socket.SOCK_DGRAM),
        iter(range(1, 10**8)),
        iter(range(1, 10**8)),
    )
    t = now()
    for key in range(PULSES):
        t += PERIOD
        for step in range(50):
            sleep(max(0, t + step * 0.002 - now()))
            body = b"".join(sflow(next(samples), RATE, frame(f"10.0.{key}.7", 500))[28:] for _ in range(5))
            out.sendto(
                struct.pack(">7I", 5, 1, 0x0A090001, 0, next(datagrams), int(now() * 1000) % 2**32, 5) + body,
                ("127.0.0.1", 6343),
            )
    sleep(1)
    flagged = {a["prefix"] for a in c.call(("replica", 1), "/v1/alerts")[1]["alerts"]}
    print(
        "pulses flagged:",
        "".join("X" if P(k) in flagged else "." for k in range(PULSES)),
        c.status(("replica", 0))["detection"],
    )
    assert flagged, "nothing was flagged"
    return int(len(flagged) < PULSES / 2)


isolated(main)
