"""Promise P11: a ban's linger runs only while its flood's ingresses are heard.
Trigger: `linger_ms` is shorter than a router's `silent_after_ms`, and that router falls silent during a flood.
Result: the ban ends. The control has the default `silent_after_ms`, which is shorter than the linger."""

import socket
import struct
from pathlib import Path

from actions_rig import CONTROL, run
from ban_site import LIMIT, ROUTES, Site, until
from nodes import now, sleep
from packets import frame, sflow

UPTIME_AT = 20
RULES = LIMIT + "[actions]\nlinger_ms = 5000\n" + ROUTES
ROUTER = """
[[input]]
replicas = [3]
sflow = "127.0.0.1:6343"
[[exporter]]
from = "127.0.0.1"
owner = 3
sends = "sflow"
border_ports = "all"
sampling = 100
"""


def main(root: Path) -> tuple[bool, str]:
    site = Site(root, RULES)
    with site.file.open("a") as file:
        file.write(ROUTER + ("" if CONTROL else "silent_after_ms = 60000\n"))
    site.rules(RULES)
    site.up()
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as router:
        for number in range(1, 2000):
            datagram = bytearray(sflow(number, 100, frame("10.0.2.7", 128)))
            struct.pack_into(">I", datagram, UPTIME_AT, int(1000 * now()) % 2**32)
            router.sendto(datagram, ("127.0.0.1", 6343))
            sleep(0.004)
    assert site.routes(), "no ban"
    return until(lambda: not site.routes(), 15), f"expected the blackhole to stay; the router has {site.routes()}"


run(main)
