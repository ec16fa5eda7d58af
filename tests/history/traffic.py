"""Crowds and floods, sent as sFlow from a process of its own, so that the clients cannot disturb their pace."""

import asyncio
import contextlib
import itertools
import multiprocessing
import socket
import struct
import time
from multiprocessing.connection import Connection

from cluster import FIRST_SFLOW_PORT
from record import CROWD_KEY, PACKET_BYTES

SLOT_S = 0.001
SAMPLING_AT_LIMIT = 100
CROWD_SHARE = 0.9


def samples_per_slot(replicas: int) -> int:
    return 10 * -(-replicas // 100)


def limit_pps(replicas: int) -> int:
    return round(samples_per_slot(replicas) * SAMPLING_AT_LIMIT / SLOT_S)


def datagram(key: int, share: float) -> bytes:
    """One flow sample with a raw IPv4 header. Its sampling rate sets the share of the limit."""
    header = struct.pack("!BBHIBBHII", 0x45, 0, PACKET_BYTES, 0, 64, 17, 0, 0xC0000201, 10 << 24 | key << 8 | 1)
    record = struct.pack("!4I", 11, PACKET_BYTES, 0, len(header)) + header
    sample = struct.pack("!10I", 1, 1, round(share * SAMPLING_AT_LIMIT), 0, 0, 1, 2, 1, 1, len(record)) + record
    return struct.pack("!9I", 5, 1, 0x7F000001, 0, 1, 0, 1, 1, len(sample)) + sample


class Sender:
    """Sends in slots of 1 ms. A slot that it wakes too late for is left out, so it never sends a burst."""

    def __init__(self, replicas: int) -> None:
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.count = samples_per_slot(replicas)
        self.crowd_ingresses = itertools.cycle(range(replicas))
        self.crowd = b""

    def next_slot(self) -> None:
        time.sleep(SLOT_S - time.monotonic() % SLOT_S)
        if self.crowd:
            self.send(self.crowd, self.crowd_ingresses)

    def send(self, payload: bytes, ingresses: "itertools.cycle[int]") -> None:
        for replica in itertools.islice(ingresses, self.count):
            self.socket.sendto(payload, ("127.0.0.1", FIRST_SFLOW_PORT + replica))

    def set_crowd(self, on: bool) -> list[float]:
        self.crowd = datagram(CROWD_KEY, CROWD_SHARE) if on else b""
        return []

    def flood(self, key: int, share: float, slots: int, replicas: list[int]) -> list[float]:
        """Gives the time of each slot."""
        payload, ingresses, times = datagram(key, share), itertools.cycle(replicas), []
        for _ in range(slots):
            self.next_slot()
            times.append(time.monotonic())
            self.send(payload, ingresses)
        return times


def serve(pipe: Connection, replicas: int) -> None:
    sender = Sender(replicas)
    with contextlib.suppress(EOFError, KeyboardInterrupt):
        while True:
            sender.next_slot()
            if pipe.poll():
                method, arguments = pipe.recv()
                pipe.send(getattr(sender, method)(*arguments))


class Traffic:
    def __init__(self, replicas: int) -> None:
        context = multiprocessing.get_context("spawn")
        self.pipe, far_end = context.Pipe()
        context.Process(target=serve, args=(far_end, replicas), daemon=True).start()

    async def ask(self, method: str, *arguments: object) -> list[float]:
        """Calls a method of the Sender."""
        self.pipe.send((method, arguments))
        return list(await asyncio.to_thread(self.pipe.recv))
