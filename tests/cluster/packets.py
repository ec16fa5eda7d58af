"""Packets with transport headers, captures of them, and the stamps of sFlow."""

import itertools
import struct
import time
from ipaddress import ip_address

SYN, ACK = 0x02, 0x10


def ip_packet(destination, protocol, load, source=1, fragment=0):
    address = ip_address(destination)
    if address.version == 4:
        header = struct.pack("!BBHHHBBHI", 0x45, 0, 20 + len(load), 0, fragment, 64, protocol, 0, 0x0A000000 + source)
    else:
        if fragment:
            protocol, load = 44, struct.pack("!BxHI", protocol, fragment << 3, 0) + load
        header = struct.pack("!IHBB12sI", 6 << 28, len(load), protocol, 64, b"\xfd", source)
    return header + address.packed + load


def udp(destination, port, **more):
    return ip_packet(destination, 17, struct.pack("!4H40x", port, 9, 48, 0), **more)


def tcp(destination, port, flags, **more):
    return ip_packet(destination, 6, struct.pack("!2H8x2B6x", port, 80, 0x50, flags), **more)


def ethernet(packet):
    return struct.pack("!6s6sH", b"\2", b"\2\1", 0x0800 if packet[0] >> 4 == 4 else 0x86DD) + packet


class Agent:
    """Gives sFlow datagrams its address, their numbers and its uptime. Each agent may send to only one replica."""

    def __init__(self, number=1):
        self.address, self.numbers = 0x7F000000 + number, itertools.count(1)

    def stamp(self, datagram):
        uptime = int(time.monotonic() * 1000) % 2**32
        return struct.pack("!6I", 5, 1, self.address, 0, next(self.numbers), uptime) + datagram[24:]


def stream(make, per_second, start, end):
    """(seconds, packet) for a steady flow. `make` gets each packet's number."""
    return [(start + i / per_second, make(i)) for i in range(round((end - start) * per_second))]


def write_pcap(path, timed_packets, link=101):
    with open(path, "wb") as out:
        out.write(struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, link))
        for seconds, packet in sorted(timed_packets):
            out.write(struct.pack("<4I", *divmod(round(seconds * 1e6), 10**6), len(packet), len(packet)) + packet)
    return path


def read_pcap(data):
    at, packets = 24, []
    while at < len(data):
        (size,) = struct.unpack_from("<I", data, at + 8)
        packets.append(data[at + 16 : at + 16 + size])
        at += 16 + size
    return packets
