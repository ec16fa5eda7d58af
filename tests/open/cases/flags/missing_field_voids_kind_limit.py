"""Promise: if anything stands in the way of a limit on a kind, status says so (P9, W8).
Trigger: the rules limit SYN packets for each host, and the router's IPFIX template has no field for TCP flags.
Result: a SYN flood of 100 times the limit is never flagged, and status says `full` at the ingress and elsewhere.
The control's template has the field.
"""
import socket
import struct
import time
from flags_rig import CONTROL, Site, at, host, run, said
from nodes import P

LIMIT = 10_000
FIELDS = [(12, 4), (1, 8), (2, 8), (4, 1), (152, 8), (153, 8)] + [(6, 1)] * CONTROL


def record(to, packets, flags, end_ms):
    return (
        socket.inet_aton(to)
        + struct.pack(">QQBQQ", 60 * packets, packets, 6, end_ms - 500, end_ms)
        + bytes([flags]) * CONTROL
    )


def case(root):
    site = Site(
        root,
        f'[detect]\ndetect_within_ms = 60000\n[[detect.limit]]\nmatch = {{ tcp_flags = "syn" }}\nhost_pps = {LIMIT}',
    )
    site.add_input('replicas = [0]\nipfix = "127.0.0.1:4739"\nsampling = 1')
    seen, start, out = site.up().watch(0), time.time(), socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    template = struct.pack(">4H", 2, 8 + 4 * len(FIELDS), 256, len(FIELDS)) + b"".join(
        struct.pack(">HH", *field) for field in FIELDS
    )
    for step in range(40):
        at(start + step / 2)
        end_ms = int(time.time() * 1000)
        records = record(host(0), 100, 0x10, end_ms) + record(host(1), 50 * LIMIT, 0x02, end_ms)
        body = template + struct.pack(">HH", 256, 4 + len(records)) + records
        out.sendto(struct.pack(">HHIII", 10, 16 + len(body), end_ms // 1000, 2 * step, 1) + body, ("127.0.0.1", 4739))
    assert site.read(1, [P(1)])[1][P(1)][1] > 500 * LIMIT, "the flood was not counted"
    (full, _, causes), alerts = said(seen, start + 8), site.alerts(0)
    return (
        not alerts and full > 0.5,
        (
            f"expected an alert or a cause; got {len(alerts)} alerts; status was full in {full:.0%} of the looks,"
            f" causes {causes}"
        ),
    )


run(case)
