"""Routers on loopback that send sFlow, IPFIX or NetFlow 9. Their numbers, pools and clocks are true."""
import socket
import struct
import time
from ipaddress import ip_address

from inputs_site import udp

SFLOW, FLOWS = 6343, 4739


def listeners(replicas: int, kinds=("sflow", "ipfix")) -> str:
    ports = {"sflow": SFLOW, "ipfix": FLOWS}
    return "".join(
        f'[[input]]\nreplicas = [{i}]\n{kind} = "127.0.0.{21 + i}:{ports[kind]}"\n'
        for i in range(replicas)
        for kind in kinds
    )


def address(nth: int, net: int = 1) -> str:
    return f"127.{net}.{nth // 250}.{nth % 250 + 1}"


def declare(name: str, source, sends: str, **keys) -> str:
    keys = {"border_ports": '"all"', "sampling": 1, **({"timeout_ms": 1000} if sends == "flows" else {}), **keys}
    text = f'[[exporter]]\nname = "{name}"\nfrom = {str(source if isinstance(source, list) else [source])}\n'
    return text + f'sends = "{sends}"\n' + "".join(f"{key} = {value}\n" for key, value in keys.items())


class Sender:
    def __init__(self, source: str, port: int, to=(0,)) -> None:
        self.port, self.to, self.number, self.born = port, to, 0, time.time() - 5000
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind((source, 0))

    def uptime(self, ago: float = 0) -> int:
        return int((time.time() - ago - self.born) * 1000) % 2**32

    def post(self, datagram: bytes) -> None:
        for replica in self.to:
            self.socket.sendto(datagram, (f"127.0.0.{21 + replica}", self.port))


class Sflow(Sender):
    def __init__(self, source: str, rate: int = 1, to=(0,), agent: str | None = None, sub_agent: int = 0) -> None:
        super().__init__(source, SFLOW, to)
        self.agent, self.sub_agent, self.rate, self.samples = ip_address(agent or source).packed, sub_agent, rate, 0

    @staticmethod
    def header(frame: bytes, protocol: int = 1) -> bytes:
        taken = frame[:128]
        record = struct.pack(">4I", protocol, len(frame) + 4, 4, len(taken)) + taken + bytes(-len(taken) % 4)
        return struct.pack(">3I", 1, 1, len(record)) + record

    def sample(self, records: bytes, port: int = 1) -> bytes:
        self.samples += 1
        pool = self.samples * self.rate % 2**32
        return (
            struct.pack(">9I", 1, 28 + len(records), self.samples % 2**32, port, self.rate, pool, 0, port, 99)
            + records
        )

    def datagram(self, samples: list[bytes]) -> bytes:
        self.number = (self.number + 1) % 2**32
        rest = struct.pack(">4I", self.sub_agent, self.number, self.uptime(), len(samples))
        return struct.pack(">2I", 5, 1) + self.agent + rest + b"".join(samples)

    def send(self, host: str, count: int = 1, size: int = 100) -> None:
        records = self.header(udp(host, size))
        for at in range(0, count, 7):
            self.post(self.datagram([self.sample(records) for _ in range(min(7, count - at))]))


class Flows(Sender):
    """Template 256 has addresses, ports, counts, interfaces and times."""

    KEYS = [(8, 4), (12, 4), (1, 8), (2, 8), (4, 1), (7, 2), (11, 2), (10, 4), (14, 4)]

    def __init__(self, source: str, version: int = 10, domain: int = 0, to=(0,)) -> None:
        super().__init__(source, FLOWS, to)
        self.version, self.domain, self.flows = version, domain, 0
        self.fields = self.KEYS + ([(152, 8), (153, 8)] if version == 10 else [(22, 4), (21, 4)])

    @staticmethod
    def set(id: int, body: bytes) -> bytes:
        return struct.pack("!2H", id, 4 + len(body) + -len(body) % 4) + body + bytes(-len(body) % 4)

    def datagram(self, body: bytes, records: int) -> bytes:
        if self.version == 9:
            head = struct.pack("!2H4I", 9, max(records, 1), self.uptime(), int(time.time()), self.number, self.domain)
        else:
            head = struct.pack("!2H3I", 10, 16 + len(body), int(time.time()), self.number, self.domain)
        self.number = (self.number + (1 if self.version == 9 else records)) % 2**32
        return head + body

    def template(self, id: int = 256, fields=None) -> None:
        fields = fields or self.fields
        body = struct.pack("!2H", id, len(fields)) + b"".join(struct.pack("!2H", *field) for field in fields)
        self.post(self.datagram(self.set(0 if self.version == 9 else 2, body), 0))

    def record(self, host: str, packets: int, age: float = 0.1, port: int = 1) -> bytes:
        """Each is a flow of its own, from another client."""
        self.flows += 1
        now = time.time()
        if self.version == 10:
            times = struct.pack("!2Q", int((now - age) * 1000), int(now * 1000))
        else:
            times = struct.pack("!2I", self.uptime(age), self.uptime())
        client = 0x64400000 + self.flows % 2**22
        return (
            struct.pack("!I4s2QB2H2I", client, socket.inet_aton(host), 100 * packets, packets, 17, 5000, 6000, port, 99)
            + times
        )

    def records(self, records: list[bytes], id: int = 256) -> None:
        for at in range(0, len(records), 25):
            some = records[at : at + 25]
            self.post(self.datagram(self.set(id, b"".join(some)), len(some)))

    def send(self, host: str, packets: int = 1, count: int = 1) -> None:
        self.records([self.record(host, packets) for _ in range(count)])
