"""Routers that send sFlow, IPFIX or NetFlow 9 from a loopback address, with true numbers and times."""

import socket
import struct
import time
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from ipaddress import ip_address
from typing import TYPE_CHECKING

from packets import ethernet, udp

# The tests of separate hosts use this module without pytest.
if TYPE_CHECKING:
    from harness import Cluster

Collector = tuple[str, int]
# An element, its size and its value.
Field = tuple[int, int, int]
# A sample's source, input and output.
Ports = tuple[int, int, int]

SAMPLED_BYTES, FLOW_BYTES = 68, 100


class Sender:
    def __init__(self, address: str, collectors: Sequence[Collector]) -> None:
        self.address, self.collectors, self.number, self.born = address, collectors, 0, time.time() - 1000
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind((address, 0))

    def uptime(self, when: float) -> int:
        return int((when - self.born) * 1000)

    def post(self, datagram: bytes) -> None:
        for collector in self.collectors:
            self.socket.sendto(datagram, collector)


class SflowRouter(Sender):
    def __init__(self, address: str, collectors: Sequence[Collector], rate: int, agent: str | None = None) -> None:
        super().__init__(address, collectors)
        self.rate, self.agent, self.samples = rate, ip_address(agent or address).packed, Counter()

    def sample(self, frame: bytes, ports: Ports) -> bytes:
        source, *ends = ports
        self.samples[source] += 1
        record = struct.pack("!4I", 1, len(frame) + 4, 4, len(frame)) + frame + bytes(-len(frame) % 4)
        head = (self.samples[source], source, self.rate, self.rate * self.samples[source], 0, *ends, 1, 1, len(record))
        return struct.pack("!12I", 1, 40 + len(record), *head) + record

    def send(self, to: str, ports: Iterable[Ports], source: int = 1) -> None:
        samples = [self.sample(ethernet(udp(to, 5000, source=source)), at) for at in ports]
        self.number += 1
        head = struct.pack("!2I4s4I", 5, 1, self.agent, 0, self.number, self.uptime(time.time()), len(samples))
        self.post(head + b"".join(samples))


class FlowRouter(Sender):
    def __init__(self, address: str, collectors: Sequence[Collector], version: int = 10) -> None:
        super().__init__(address, collectors)
        # Its clock is ahead by so many seconds.
        self.version, self.skew = version, 0

    def send(self, sets: Iterable[tuple[int, bytes]]) -> None:
        """One of the sets must be one record."""
        padded = [(id, data + bytes(-len(data) % 4)) for id, data in sets]
        body, now = (
            b"".join(struct.pack("!2H", id, 4 + len(data)) + data for id, data in padded),
            time.time() + self.skew,
        )
        head = (
            struct.pack("!2HI", 9, 1, self.uptime(now)) if self.version == 9 else struct.pack("!2H", 10, 16 + len(body))
        )
        self.post(head + struct.pack("!3I", int(now), self.number, 1) + body)
        self.number += 1

    def options(self, scope: Field, *fields: Field) -> None:
        counts = (4, 4 * len(fields)) if self.version == 9 else (1 + len(fields), 1)
        layout, values = encoded([scope, *fields])
        self.send([(1 if self.version == 9 else 3, struct.pack("!3H", 300, *counts) + layout), (300, values)])

    def flow(
        self, to: str, packets: int, *more: Field, age: float = 0.1, port: int = 5000, with_template: bool = True
    ) -> None:
        """UDP packets, of which the last has just passed."""
        now = time.time() + self.skew
        if self.version == 9:
            times = [(22, 4, self.uptime(now - age)), (21, 4, self.uptime(now))]
        else:
            times = [(152, 8, int((now - age) * 1000)), (153, 8, int(now * 1000))]
        ends = [(8, 4, 0x64400009), (12, 4, int(ip_address(to))), (4, 1, 17), (7, 2, port), (11, 2, 443)]
        fields = [*ends, (1, 8, FLOW_BYTES * packets), (2, 8, packets), *times, *more]
        layout, values = encoded(fields)
        template = (0 if self.version == 9 else 2, struct.pack("!2H", 256, len(fields)) + layout)
        self.send([template] * with_template + [(256, values)])


def encoded(fields: Sequence[Field]) -> tuple[bytes, bytes]:
    layout = b"".join(struct.pack("!2H", element, size) for element, size, _ in fields)
    return layout, b"".join(value.to_bytes(size, "big") for _, size, value in fields)


def free_collector(host: str) -> Collector:
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
        probe.bind((host, 0))
        return probe.getsockname()


def confirmed(draft: str) -> str:
    """With the border ports that it proposes."""
    return draft.replace('"?" # ', "")


def drafted(cluster: "Cluster", send: Callable[[], object]) -> str:
    """What `exporters draft` prints. It calls `send` again and again while that listens."""
    with ThreadPoolExecutor(1) as pool:
        command = pool.submit(cluster.run, "exporters", "draft", "--seconds", 3)
        while not command.done():
            send()
            time.sleep(0.1)
    return command.result().stdout
