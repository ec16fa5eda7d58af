"""Crowds, floods and sprays, sent as sFlow from processes of their own, where clients cannot disturb their pace."""

import asyncio
import collections
import contextlib
import itertools
import math
import multiprocessing
import os
import random
import socket
import struct
import time
from collections.abc import Iterable, Iterator, Sequence
from functools import cache
from multiprocessing.connection import Connection
from typing import Any

from cluster import FIRST_SFLOW_PORT, run_queue_seconds, waits_since
from record import CROWD_KEY, PACKET_BYTES, SPRAY_KEYS, WANDERING_KEY, Event, address_of

SLOT_S = 0.001
PACKETS_AT_LIMIT = 20  # In each datagram of a flood.
CROWD_SHARE = 0.9
UNTRACKED = 0xC0000202  # Its samples make no update, so the cluster can still come to rest.

# A spray's datagram has one packet for each key of one batch, so one key of each batch counts all the datagrams.
BATCH_KEYS = 100
BATCHES = [SPRAY_KEYS[at : at + BATCH_KEYS] for at in range(0, len(SPRAY_KEYS), BATCH_KEYS)]
COUNTED_KEYS = [batch[number % BATCH_KEYS] for number, batch in enumerate(BATCHES)]


def datagrams_per_slot(replicas: int) -> int:
    """Each ingress gets several in a tick, since a datagram's samples reach back to the one before it."""
    return max(10, -(-replicas // 4))


def limit_pps(replicas: int) -> int:
    return round(datagrams_per_slot(replicas) * PACKETS_AT_LIMIT / SLOT_S)


@cache
def sample(address: int, sampling: int) -> bytes:
    """A flow sample with a raw IPv4 header, which stands for `sampling` packets."""
    header = struct.pack("!BBHIBBHII", 0x45, 0, PACKET_BYTES, 0, 64, 17, 0, 0xC0000201, address)
    record = struct.pack("!4I", 11, PACKET_BYTES, 0, len(header)) + header
    body = struct.pack("!10I", 1, 1, sampling, 0, 0, 1, 2, 1, 1, len(record)) + record
    return struct.pack("!2I", 1, len(body)) + body


def datagram(addresses: Sequence[int], sampling: int = 1) -> bytes:
    """All of a datagram that follows its uptime, with one sample for each address."""
    samples = b"".join(sample(address, sampling) for address in addresses)
    return struct.pack("!I", len(addresses)) + samples


class Exporter:
    """A sub-agent of one ingress's router. It numbers its datagrams, and gives its uptime in milliseconds."""

    def __init__(self, replica: int, sub_agent: int) -> None:
        self.agent, self.sub_agent = replica + 1, sub_agent
        self.datagrams = self.samples = 0

    def datagram(self, address: int, count: int) -> bytes:
        plain, numbers = sample(address, 1), range(self.samples + 1, self.samples + count + 1)
        self.samples = numbers[-1]
        samples = b"".join(plain[:8] + struct.pack("!4I", number, 1, 1, number) + plain[24:] for number in numbers)
        return self.stamp(struct.pack("!I", count) + samples)

    def stamp(self, rest: bytes) -> bytes:
        self.datagrams += 1
        uptime = (int(time.monotonic() * 1000) + self.agent * 7919) % 2**32
        return struct.pack("!6I", 5, 1, self.agent, self.sub_agent, self.datagrams, uptime) + rest


class Flow:
    """Steady traffic to some hosts of one key, each with its share of the limit, through the ingresses in turn.

    With `sampling` above 1 the samples come at random, as an exporter's do, and each has a datagram to itself.
    """

    def __init__(self, key: int, shares: dict[int, float], sampling: int, ingresses: Sequence[int], count: int) -> None:
        hosts = [host for host, share in shares.items() for _ in range(math.ceil(share * PACKETS_AT_LIMIT - 1e-6))]
        self.addresses = [address_of(key) | host for host in hosts]
        parts = range(0, len(self.addresses), BATCH_KEYS)
        self.payloads = [datagram(self.addresses[at : at + BATCH_KEYS]) for at in parts]
        self.sampling = sampling
        self.ingresses = itertools.cycle(ingresses)
        self.count = count
        self.packets = 0  # That the samples so far stand for.
        self.random = random.Random(key)

    def slot(self) -> Iterator[tuple[bytes, int]]:
        """The datagrams of one slot, each with its ingress."""
        if self.sampling == 1:
            self.packets += self.count * len(self.addresses)
            yield from ((p, to) for to in itertools.islice(self.ingresses, self.count) for p in self.payloads)
            return
        passed = 0.0
        while (passed := passed + self.random.expovariate(1 / self.sampling)) < self.count * len(self.addresses):
            self.packets += self.sampling
            yield datagram([self.random.choice(self.addresses)], self.sampling), next(self.ingresses)


class Sender:
    """Sends in slots of 1 ms. A slot that it wakes too late for is left out, so it never sends a burst."""

    def __init__(self, replicas: int, first_sub_agent: int) -> None:
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.replicas = range(replicas)
        self.count = datagrams_per_slot(replicas)
        self.ingresses = itertools.cycle(self.replicas)
        self.crowd: Flow | None = None
        self.batches = [datagram([address_of(key) | 1 for key in batch]) for batch in BATCHES]
        self.batches_per_slot = 0
        self.sprayed: list[tuple[float, int]] = []
        self.random = random.Random(0)
        self.exporters = [Exporter(replica, first_sub_agent) for replica in self.replicas]
        self.wanderers = [Exporter(replica, first_sub_agent + 1) for replica in self.replicas]
        self.idle: list[list[Exporter]] = []
        self.idle_turns = itertools.cycle(self.replicas)
        with contextlib.suppress(PermissionError):  # Or on a busy machine, few floods would be on pace.
            os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))

    def next_slot(self) -> None:
        time.sleep(SLOT_S - time.monotonic() % SLOT_S)
        if self.crowd:
            self.send(self.crowd.slot())
        if self.batches_per_slot:
            self.send(zip(self.random.choices(self.batches, k=self.batches_per_slot), self.ingresses))
            self.sprayed.append((time.monotonic(), self.sprayed[-1][1] + self.batches_per_slot))
        if self.idle:
            self.keep_alive()

    def keep_alive(self) -> None:
        """A replica with a silent exporter calls itself blind, which would excuse every late flag."""
        rest = datagram([UNTRACKED])
        turns = itertools.islice(self.idle_turns, min(self.count, len(self.replicas)))
        self.send_stamped((exporters[to].stamp(rest), to) for to in turns for exporters in self.idle)

    def send(self, datagrams: Iterable[tuple[bytes, int]]) -> None:
        self.send_stamped((self.exporters[replica].stamp(rest), replica) for rest, replica in datagrams)

    def send_stamped(self, datagrams: Iterable[tuple[bytes, int]]) -> None:
        for payload, replica in datagrams:
            self.socket.sendto(payload, ("127.0.0.1", FIRST_SFLOW_PORT + replica))

    def set_crowd(self, on: bool, sampling: int = 1) -> None:
        self.crowd = Flow(CROWD_KEY, {1: CROWD_SHARE}, sampling, self.replicas, self.count) if on else None

    def begin_spray(self, samples_per_s: float) -> None:
        self.batches_per_slot = max(1, round(samples_per_s * SLOT_S / BATCH_KEYS))
        self.sprayed, self.idle = [(time.monotonic(), 0)], []

    def end_spray(self) -> list[tuple[float, int]]:
        """Gives some moments, and the number of datagrams that had been sent by each."""
        self.batches_per_slot, self.idle = 0, [self.exporters]
        return self.sprayed[::20] + self.sprayed[-1:]

    def flood(self, key: int, shares: dict[int, float], slots: int, replicas: list[int], sampling: int) -> Event:
        """Gives the time of each slot, and the packets sent."""
        flow, times = Flow(key, shares, sampling, replicas, self.count), []
        for _ in range(slots):
            self.next_slot()
            times.append(time.monotonic())
            self.send(flow.slot())
        return {"slots": times, "packets": flow.packets}

    def wander(self, slots: int, turn_slots: int, held: range, speed: int) -> None:
        """A second crowd, which goes to one ingress after another. It waits during the `held` slots, and catches up."""
        queue, self.idle = collections.deque[tuple[bytes, int]](), []
        for slot in itertools.takewhile(lambda slot: slot < slots or queue, itertools.count()):
            self.next_slot()
            ingress = slot // turn_slots % len(self.replicas)
            for _ in range(self.count * (slot < slots)):
                samples = round(CROWD_SHARE * PACKETS_AT_LIMIT)
                queue.append((self.wanderers[ingress].datagram(address_of(WANDERING_KEY) | 1, samples), ingress))
            self.send_stamped(queue.popleft() for _ in range(min(len(queue), self.count * speed * (slot not in held))))
        self.idle = [self.wanderers]


class Scheduling:
    """Reads how long the nodes wait for a core. That takes too long for a sender, whose gaps look like held samples."""

    def __init__(self) -> None:
        self.pids: dict[str, int] = {}
        self.waited: dict[tuple[str, str], float] = {}

    def watch(self, pids: dict[str, int]) -> None:
        self.pids, self.waited = pids, run_queue_seconds(pids)

    def waits_at(self, t: float) -> dict[str, float]:
        time.sleep(max(0, t - time.monotonic()))
        return waits_since(self.waited, self.pids)

    def next_slot(self) -> None:
        time.sleep(SLOT_S)


def serve(pipe: Connection, kind: type, *settings: object) -> None:
    worker = kind(*settings)
    with contextlib.suppress(EOFError, KeyboardInterrupt):
        while True:
            worker.next_slot()
            if pipe.poll():
                method, arguments = pipe.recv()
                pipe.send(getattr(worker, method)(*arguments))


class Worker:
    """A Sender or a Scheduling in a process of its own."""

    def __init__(self, kind: type, *settings: object) -> None:
        context = multiprocessing.get_context("spawn")
        self.pipe, far_end = context.Pipe()
        context.Process(target=serve, args=(far_end, kind, *settings), daemon=True).start()

    async def ask(self, method: str, *arguments: object) -> Any:
        self.pipe.send((method, arguments))
        return await asyncio.to_thread(self.pipe.recv)
