"""Promise A6: with ban_prefixes, a host that is over the limit is banned alone, unless the others are over it together.
Trigger: under sFlow at 1 in 1,000, eight /24s have usual traffic of 0.8 of their limit. One host in each gets 1.2
times the limit for 22 s.
Result: in some rounds whole /24s are blackholed, so it tries up to four. In the control the hosts get three times
the limit, and only they are banned."""
import os
import random

import socket
import struct
from ban_site import LIMIT, ROUTES, Site
from actions_rig import CONTROL, run
from nodes import now, sleep
from traffic import ETHERNET, NTP, packet

SAMPLES_AT_LIMIT = 100


def datagram(agent, number, frame, uptime_ms):
    record = struct.pack(">4I", 1, len(frame) + 4, 4, 128) + frame[:128]
    sample = struct.pack(">10I", number, 1, 1000, number * 1000, 0, 1, 2, 1, 1, len(record)) + record
    return struct.pack(">9I", 5, 1, 0x7F000001 + agent, 0, number, uptime_ms, 1, 1, len(sample)) + sample


def play(agent):
    samples = []
    for third in range(1, 9):
        for times, at, to in ((0.8, 0, f"10.0.{third}.128/25"), (3 if CONTROL else 1.2, 5, f"10.0.{third}.7")):
            while (at := at + random.expovariate(times * SAMPLES_AT_LIMIT)) < 27:
                samples.append((at, ETHERNET + packet(to, **NTP)))
    samples.sort()
    exporter, start, stalled = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), now(), 0
    for number, (at, frame) in enumerate(samples, 1):
        if (wait := start + stalled + at - now()) > 0:
            sleep(wait)
        stalled += max(
            0, -wait - 0.05
        )  # A stall is not made up for, since a rush would be a real flood on the neighbours.
        exporter.sendto(datagram(agent, number, frame, 100000 + int((now() - start) * 1000)), ("127.0.0.1", 6343))
    assert stalled < 3, f"the sender stalled for {stalled:.1f} s"


def main(root):
    site = Site(root, LIMIT)
    with site.file.open("a") as file:
        file.write('\n[[input]]\nreplicas = [3]\nsflow = "127.0.0.1:6343"\n')
    site.rules("[detect]\npps = 100000\nban_prefixes = true\n" + ROUTES)
    site.up()
    os.sched_setscheduler(0, os.SCHED_FIFO | os.SCHED_RESET_ON_FORK, os.sched_param(1))  # The sender must keep time.
    for agent in range(4):
        play(agent)
        sleep(3)
        if wide := [route for route in site.hops() if not route.endswith("/32")]:
            break
    assert site.hops(), "nothing was banned"
    return (
        bool(wide),
        (
            f"expected blackholes for the eight flooded hosts alone; round {agent + 1} gave"
            f" {len(site.hops()) - len(wide)} hosts and {wide}"
        ),
    )


run(main)
