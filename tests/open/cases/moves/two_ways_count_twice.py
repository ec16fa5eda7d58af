"""I6, I11: what two of a router's addresses both bring counts once, and a move never counts anything twice.

Trigger: a router sends the same datagrams from two addresses to both replicas. Each address has the shorter way to
one of them, by 20 ms. The owner is changed three times by `apply`. It sends sFlow, or IPFIX with
`ipfix`. Result: 20 ms count twice, and nothing reports it.
With --control the first address has the shorter way to both.
"""

import collections
import sys
import time

from fleet import Flows, Sflow, declare, listeners
from inputs_site import CONTROL, Site, Stream, give_up, verdict

site = Site()
IS_SFLOW, WAYS, DETOUR = "ipfix" not in sys.argv, ["127.1.0.1", "127.1.0.2"], 0.02
site.init(["10.0.0.0/24"], "[detect]\npps = 100000\ndetect_within_ms = 20000", listeners(2), replicas=2)
base = site.file.read_text()


def give_to(owner: int) -> None:
    site.file.write_text(base + declare("edge", WAYS, "sflow" if IS_SFLOW else "flows", owner=owner))


def post(datagram: bytes) -> None:
    for replica in (0, 1):
        short = 0 if CONTROL else replica
        to = (f"127.0.0.{21 + replica}", router.port)
        sockets[short].sendto(datagram, to)
        detoured.append((time.monotonic() + DETOUR, sockets[1 - short], datagram, to))


def deliver() -> None:
    while detoured and detoured[0][0] <= time.monotonic():
        _, way, datagram, to = detoured.popleft()
        way.sendto(datagram, to)


def turn() -> None:
    if not IS_SFLOW and stream.sent % 100 == 0:
        router.template()
    router.send("10.0.0.9")


give_to(0)
site.start()
router, second = (Sflow(way) if IS_SFLOW else Flows(way) for way in WAYS)
sockets, detoured = [router.socket, second.socket], collections.deque()
router.post = post
Stream(deliver, 1000)
stream = Stream(turn, 1000)
for owner in (1, 0, 1):
    time.sleep(3)
    give_to(owner)
    if (done := site.run("apply")).returncode:
        give_up(done.stdout)
    time.sleep(1)
time.sleep(3)
stream.per_second = 0
time.sleep(2.5)
if not site.metric("traffic_matched", 1):
    give_up("the router never moved")
total, left_out = site.total("10.0.0.0/24")[1], sum(site.metric("traffic_left_out_packets", i) for i in (0, 1))
verdict(total > stream.sent, f"expected {stream.sent} packets; got {total}, and {left_out} reported as left out")
