"""IPv4 packets of a given kind, and two ways to give them to the replica of Lab.up()."""
import itertools
import random
import socket
import struct
import time
from ipaddress import ip_network

from packets import free_port, sflow

NTP = dict(source_port=123, size=468)
WEB = dict(protocol=6, port=443, size=1400)
SYN = dict(protocol=6, port=80, flags=0x02, size=60)
SYN_ECN = {**SYN, "flags": 0xC2}
ETHERNET = b"\2\0\0\0\0\1\2\0\0\0\0\2\x08\0"


def ip(to: str, protocol: int, load: bytes, fragment: int = 0) -> bytes:
    """From a random source, to a random address of `to`."""
    network = ip_network(to)
    return (
        struct.pack(
            "!BBHHHBBHII",
            0x45,
            0,
            20 + len(load),
            1,
            fragment,
            64,
            protocol,
            0,
            0x64400000 + random.getrandbits(16),
            int(network.network_address) + random.randrange(network.num_addresses),
        )
        + load
    )


def packet(to: str, size: int, protocol: int = 17, source_port: int = 0, port: int = 0, flags: int = 0x10) -> bytes:
    """A port of 0 is a random one."""
    ports = [number or random.randrange(1024, 65536) for number in (source_port, port)]
    header = (
        struct.pack("!HHIIBB", *ports, 1, 1, 0x50, flags) if protocol == 6 else struct.pack("!3H", *ports, size - 20)
    )
    return ip(to, protocol, header.ljust(size - 20, b"\0"))


def stream(to: str, per_second: int, start: float, end: float, **kind) -> list[tuple[float, bytes]]:
    packets = itertools.cycle([packet(to, **kind) for _ in range(2048)])
    return [(start + i / per_second, next(packets)) for i in range(round((end - start) * per_second))]


def play(lab, timed_packets: list[tuple[float, bytes]]) -> None:
    """The replica plays these, from the moment that this returns."""
    with open(lab.root / "in.pcap", "wb") as out:
        out.write(struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 101))
        for seconds, data in sorted(timed_packets):
            out.write(struct.pack("<4I", *divmod(round(seconds * 1e6), 10**6), len(data[:64]), len(data)) + data[:64])
    lab.add_input(f'pcap = "{lab.root}/in.pcap"\nstart_file = "{lab.root}/start"')
    (lab.root / "start.new").write_text(str(time.monotonic_ns() + 500_000_000))
    (lab.root / "start.new").rename(lab.root / "start")
    time.sleep(0.5)


class Exporter:
    """An sFlow agent that samples 1 in `rate`. `encode` makes a datagram as packets.sflow() does.

    `more` has further keys for its [[exporter]].
    """

    def __init__(self, lab, rate: int, more: str = "", encode=sflow) -> None:
        self.rate, self.encode, self.numbers = rate, encode, itertools.count(1)
        self.address, self.socket = ("127.0.0.1", free_port()), socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        router = f'from = "127.0.0.1"\nsends = "sflow"\nborder_ports = "all"\nsampling = {rate}'
        lab.add_input(f'sflow = "127.0.0.1:{self.address[1]}"\n[[exporter]]\n{router}\n{more}')

    def send(self, frame: bytes) -> None:
        self.socket.sendto(self.encode(next(self.numbers), self.rate, frame), self.address)

    def steady(self, frames: list[bytes], per_second: int, seconds: float) -> None:
        start = time.monotonic()
        for i in range(round(per_second * seconds)):
            time.sleep(max(0, start + i / per_second - time.monotonic()))
            self.send(frames[i % len(frames)])
