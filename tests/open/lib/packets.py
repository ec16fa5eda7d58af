"""Frames, captures and sFlow datagrams for the cases."""
import socket
import struct
from pathlib import Path


def frame(to: str, length: int, source_port: int = 123, size: int | None = None) -> bytes:
    """A UDP packet whose IP header states `length`, cut or padded to `size` bytes of frame."""
    udp = struct.pack(">4H", source_port, 4444, 8, 0)
    if ":" in to:
        ip = (
            b"\x86\xdd" + struct.pack(">IHBB", 6 << 28, length - 40, 17, 64) + b"\x20\x01\x0d\xb8" + bytes(11) + b"\x09"
        )
        ip += socket.inet_pton(socket.AF_INET6, to)
    else:
        ip = b"\x08\x00" + struct.pack(
            ">BBHIBBH4s4s", 0x45, 0, length, 0, 64, 17, 0, bytes([198, 51, 100, 9]), socket.inet_aton(to)
        )
    return (b"\x02" * 12 + ip + udp).ljust(size or length + 14, b"\0")


def write_pcap(path: Path, frames: list[bytes], gap_us: int) -> None:
    records = (
        struct.pack("<4I", 1700000000 + i * gap_us // 10**6, i * gap_us % 10**6, len(f), len(f)) + f
        for i, f in enumerate(frames)
    )
    path.write_bytes(struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1) + b"".join(records))


def sflow(number: int, rate: int, packet: bytes) -> bytes:
    header = packet[:128]
    record = struct.pack(">4I", 1, len(packet) + 4, 4, len(header)) + header + bytes(-len(header) % 4)
    sample = struct.pack(">10I", number, 1, rate, number * rate % 2**32, 0, 1, 2, 1, 1, len(record)) + record
    return struct.pack(">9I", 5, 1, 0x7F000001, 0, number, number, 1, 1, len(sample)) + sample


def free_port() -> int:
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]
