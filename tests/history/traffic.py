"""Crowds, floods and sprays, sent as sFlow from processes of their own, where clients cannot disturb their pace."""

import asyncio
import contextlib
import itertools
import multiprocessing
import os
import random
import socket
import struct
import time
from collections.abc import Sequence
from multiprocessing.connection import Connection
from typing import Any

from cluster import FIRST_SFLOW_PORT
from record import CROWD_KEY, PACKET_BYTES, SPRAY_KEYS, address_of

SLOT_S = 0.001
PACKETS_AT_LIMIT = 20  # In each datagram of a flood.
CROWD_SHARE = 0.9

# A spray's datagram has one packet for each key of one batch, so one key of each batch counts all the datagrams.
BATCH_KEYS = 100
BATCHES = [SPRAY_KEYS[at : at + BATCH_KEYS] for at in range(0, len(SPRAY_KEYS), BATCH_KEYS)]
COUNTED_KEYS = [batch[number % BATCH_KEYS] for number, batch in enumerate(BATCHES)]


def datagrams_per_slot(replicas: int) -> int:
    return 10 * -(-replicas // 100)


def limit_pps(replicas: int) -> int:
    return round(datagrams_per_slot(replicas) * PACKETS_AT_LIMIT / SLOT_S)


def sample(key: int) -> bytes:
    """A flow sample with a raw IPv4 header. Every packet is sampled, since estimates would have to be proved first."""
    header = struct.pack("!BBHIBBHII", 0x45, 0, PACKET_BYTES, 0, 64, 17, 0, 0xC0000201, address_of(key) | 1)
    record = struct.pack("!4I", 11, PACKET_BYTES, 0, len(header)) + header
    body = struct.pack("!10I", 1, 1, 1, 0, 0, 1, 2, 1, 1, len(record)) + record
    return struct.pack("!2I", 1, len(body)) + body


def datagram(keys: Sequence[int]) -> bytes:
    """One packet for each key. With no sequence number and no uptime, no datagram is taken for a duplicate."""
    return struct.pack("!7I", 5, 1, 0x7F000001, 0, 0, 0, len(keys)) + b"".join(map(sample, keys))


def packets_per_datagram(share: float) -> int:
    """For this share of the limit."""
    return round(share * PACKETS_AT_LIMIT)


class Sender:
    """Sends in slots of 1 ms. A slot that it wakes too late for is left out, so it never sends a burst."""

    def __init__(self, replicas: int) -> None:
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.count = datagrams_per_slot(replicas)
        self.ingresses = itertools.cycle(range(replicas))
        self.crowd = b""
        self.batches = [datagram(batch) for batch in BATCHES]
        self.batches_per_slot = 0
        self.sprayed: list[tuple[float, int]] = []
        self.random = random.Random(0)

    def next_slot(self) -> None:
        time.sleep(SLOT_S - time.monotonic() % SLOT_S)
        if self.crowd:
            self.send(self.crowd, self.ingresses)
        if self.batches_per_slot:
            for payload, replica in zip(self.random.choices(self.batches, k=self.batches_per_slot), self.ingresses):
                self.socket.sendto(payload, ("127.0.0.1", FIRST_SFLOW_PORT + replica))
            self.sprayed.append((time.monotonic(), self.sprayed[-1][1] + self.batches_per_slot))

    def send(self, payload: bytes, ingresses: "itertools.cycle[int]") -> None:
        for replica in itertools.islice(ingresses, self.count):
            self.socket.sendto(payload, ("127.0.0.1", FIRST_SFLOW_PORT + replica))

    def set_crowd(self, on: bool) -> None:
        self.crowd = datagram([CROWD_KEY] * packets_per_datagram(CROWD_SHARE)) if on else b""

    def begin_spray(self, samples_per_s: float) -> None:
        self.batches_per_slot = max(1, round(samples_per_s * SLOT_S / BATCH_KEYS))
        self.sprayed = [(time.monotonic(), 0)]

    def end_spray(self) -> list[tuple[float, int]]:
        """Gives some moments, and the number of datagrams that had been sent by each."""
        self.batches_per_slot = 0
        return self.sprayed[::20] + self.sprayed[-1:]

    def flood(self, key: int, share: float, slots: int, replicas: list[int]) -> list[float]:
        """Gives the time of each slot."""
        payload, ingresses, times = datagram([key] * packets_per_datagram(share)), itertools.cycle(replicas), []
        for _ in range(slots):
            self.next_slot()
            times.append(time.monotonic())
            self.send(payload, ingresses)
        return times


def serve(pipe: Connection, replicas: int) -> None:
    sender = Sender(replicas)
    with contextlib.suppress(PermissionError):  # Or on a busy machine, few floods would be on pace.
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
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

    async def ask(self, method: str, *arguments: object) -> Any:
        """Calls a method of the Sender."""
        self.pipe.send((method, arguments))
        return await asyncio.to_thread(self.pipe.recv)
