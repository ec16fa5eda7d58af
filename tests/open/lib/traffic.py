"""IPv4 packets of a given kind, and two ways to give them to the replica of Lab.up()."""
import random
import struct
from ipaddress import ip_network


NTP = dict(source_port=123, size=468)
WEB = dict(protocol=6, port=443, size=1400)
SYN = dict(protocol=6, port=80, flags=0x02, size=60)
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
