"""A quiet router sends each sample at once. Three untracked samples a second, close together, make it pass for one
that batches, and a flood of 10 times the limit for 80 ms is then missed while the sure rate is 1.15 times.
--control: one such sample a second, not three."""
import os
import socket
import struct
import sys
from nodes import Cluster, P, isolated, now, sleep
from packets import frame, sflow

CONTROL, LIMIT, RATE = "--control" in sys.argv, 5000, 1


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

    def send(to, count=1):
        body = b"".join(sflow(next(samples), RATE, frame(to, 500))[28:] for _ in range(count))
        out.sendto(
            struct.pack(">7I", 5, 1, 0x0A090001, 0, next(datagrams), int(now() * 1000) % 2**32, count) + body,
            ("127.0.0.1", 6343),
        )

    t, missed, judged = now(), 0, 0
    for key in range(4):
        for beat in range(8):
            t += 1
            sleep(max(0, t - now()))
            for _ in range(1 if CONTROL else 3):
                send("192.0.2.1")
            if beat in (0, 2, 4):
                send("10.0.200.1")  # A little tracked traffic.
        sleep(0.6)
        before, began = c.status(("replica", 0))["detection"], now()
        for ms in range(80):
            sleep(max(0, began + ms / 1000 - now()))
            for _ in range(5):
                send(f"10.0.{key}.7", 10)
        took = now() - began
        sleep(0.15)
        flagged = P(key) in {a["prefix"] for a in c.call(("replica", 1), "/v1/alerts")[1]["alerts"]}
        print(
            f"4000 packets in {took * 1000:.0f} ms, flagged: {flagged}, "
            f"total {c.read(1, [P(key)])[1]}, before it: {before}"
        )
        if before["sure"] and before["sure"]["packets_per_s"] < 4000 / took / 2:
            judged += 1
            missed += not flagged
    print("ever flagged:", sorted(a["prefix"] for a in c.call(("replica", 1), "/v1/alerts")[1]["alerts"]))
    assert judged, "the sure rate was never low"
    print(f"{missed} of {judged} floods of over twice the sure rate were missed")
    return int(missed > 0)


isolated(main)
