"""Frames, captures and sFlow datagrams for the cases."""
import socket
import struct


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


def sflow(number: int, rate: int, packet: bytes) -> bytes:
    header = packet[:128]
    record = struct.pack(">4I", 1, len(packet) + 4, 4, len(header)) + header + bytes(-len(header) % 4)
    sample = struct.pack(">10I", number, 1, rate, number * rate % 2**32, 0, 1, 2, 1, 1, len(record)) + record
    return struct.pack(">9I", 5, 1, 0x7F000001, 0, number, number, 1, 1, len(sample)) + sample
