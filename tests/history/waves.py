"""Floods and harmless traffic for each kind of rule, which routers report by sFlow, IPFIX, NetFlow 9 and NetFlow 5."""

import ipaddress
import json
import socket
import struct
import time
from collections import Counter
from functools import cache
from typing import NamedTuple

from cluster import FIRST_IPFIX_PORT, FIRST_SFLOW_PORT, exporter_table
from record import PACKET_BYTES, Event

FORMATS = ("sflow", "ipfix", "netflow9", "netflow5")
HOST_PPS = 1000
WAVES = 128
SLOT_S = 0.02
DNS, WEB = 53, 80
SCRUBBER = "192.0.2.9"


class Case(NamedTuple):
    """Each wave gives each case a new /23. Hosts are places in that, and `flows` have their shares of the limit."""

    rule: str
    flows: dict[tuple[int, int], float]  # By host and source port.
    flagged: tuple[int, ...] = ()
    dropped: tuple[int, ...] = ()
    diverted: tuple[int, ...] = ()  # The first hosts of /24s.


EACH_HOST = f"host_pps = {HOST_PPS}"
CARPET = f'sum_pps = {HOST_PPS}\non_sum = "scrub"'
KIND = f'[[group.limit]]\nmatch = {{ protocol = "udp", source_ports = [{DNS}] }}\n{EACH_HOST}'
VICTIM = {(1, WEB): 3, (2, WEB): 0.9, (257, WEB): 0.9}
SPREAD = [(host, WEB) for host in (1, 2, 257, 258)]
CASES = {
    "host": Case(EACH_HOST, VICTIM, flagged=(1,), dropped=(1,)),
    "kind": Case(KIND, {(1, DNS): 3, (2, DNS): 0.9, (2, WEB): 2}, flagged=(1,), dropped=(1,)),
    "allowed": Case(EACH_HOST, VICTIM),
    "foreign": Case(EACH_HOST, VICTIM, flagged=(1,)),
    "scrubbed": Case(f'{EACH_HOST}\nresponse = "scrub"', VICTIM, flagged=(1,), diverted=(0,)),
    "carpet": Case(CARPET, dict.fromkeys(SPREAD, 0.75), diverted=(0, 256)),
    "light-carpet": Case(CARPET, dict.fromkeys(SPREAD, 0.22)),
    "half-foreign-carpet": Case(CARPET, dict.fromkeys(SPREAD, 0.75), diverted=(0,)),
}

Flow = tuple[int, int, int]  # A destination, a source port and packets.


def address(case: str, wave: int, host: int) -> int:
    """The waves of one case lie in all topics."""
    return 10 << 24 | (128 + wave * 37 % WAVES) << 16 | list(CASES).index(case) << 9 | host


def prefix(case: str, wave: int, host: int, length: int) -> str:
    return f"{ipaddress.IPv4Address(address(case, wave, host))}/{length}"


def in_all_waves(case: str, host: int, length: int) -> list[str]:
    return [prefix(case, wave, host, length) for wave in range(WAVES)]


TRACKED = [each for case in CASES for host in (0, 256) for each in in_all_waves(case, host, 24)]


def rule_name(case: str, wave: int) -> str:
    return f"{case}.{wave}"


def detect_keys() -> str:
    own = [each for case in CASES if "foreign" not in case for each in in_all_waves(case, 0, 23)]
    bannable = ["10.0.0.0/9", *own, *in_all_waves("half-foreign-carpet", 0, 24)]
    return f"allow = {json.dumps(in_all_waves('allowed', 1, 32))}\nbannable = {json.dumps(bannable)}"


def groups(edition: int) -> str:
    """Their names end in the edition, so an alert shows by which rules it was raised."""
    text = f'[[response]]\nname = "scrub"\nannounce_length_v4 = 24\nnext_hop_v4 = "{SCRUBBER}"\n'
    for name, case in CASES.items():
        for wave, block in enumerate(in_all_waves(name, 0, 23)):
            text += f'[[group]]\nname = "{rule_name(name, wave)}_{edition}"\nprefixes = ["{block}"]\n'
            text += f"pps = 0\nwindow_ms = 200\n{case.rule}\n"
    return text


def deserts(wave: int) -> Event:
    """The flags of a wave, by host or by rule, and its bans, each with whether it diverts."""
    flags, bans = [], {}
    for name, case in CASES.items():
        flags += [prefix(name, wave, host, 32) for host in case.flagged]
        flags += [rule_name(name, wave)] * bool(case.rule == CARPET and case.diverted)
        bans |= {prefix(name, wave, host, 32): False for host in case.dropped}
        bans |= {prefix(name, wave, host, 24): True for host in case.diverted}
    return {"flags": flags, "bans": bans}


@cache
def sample(destination: int, port: int) -> bytes:
    header = struct.pack("!BBHIBBHII4H", 0x45, 0, PACKET_BYTES, 0, 64, 17, 0, 0xC0000201, destination, port, 9, 80, 0)
    record = struct.pack("!4I", 11, PACKET_BYTES, 0, len(header)) + header
    body = struct.pack("!10I", 1, 1, 1, 0, 0, 1, 2, 1, 1, len(record)) + record
    return struct.pack("!2I", 1, len(body)) + body


def flow_sets(template_set: int, times: tuple[int, ...], records: list[bytes]) -> bytes:
    fields = (12, 4, 7, 2, 4, 1, 5, 1, 1, 4, 2, 4, *times)
    template = struct.pack(f"!{4 + len(fields)}H", template_set, 8 + 2 * len(fields), 256, len(fields) // 2, *fields)
    data = b"".join(records)
    return template + (struct.pack("!2H", 256, 4 + len(data)) + data) * bool(data)


def source_of(format_name: str, number: int) -> int:
    return 127 << 24 | 1 << 16 | FORMATS.index(format_name) << 8 | number + 1


def declarations(ingresses: list[int]) -> str:
    """Of the routers that Routers has. Each is owned by the first of its two replicas."""
    flows = {"sends": "flows", "timeout_ms": 1000, "trust_flow_starts": True}
    return "".join(
        exporter_table(str(ipaddress.IPv4Address(source_of(name, number))), owner, **keys)
        for name, keys in zip(FORMATS, [{"timeout_ms": 0}, flows, flows, flows])
        for number, owner in enumerate(ingresses)
    )


class Router:
    """Reports every packet to two replicas. Each format's method makes a datagram from flows and two uptimes."""

    def __init__(self, format_name: str, number: int, replicas: tuple[int, int]) -> None:
        self.source = source_of(format_name, number)
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind((str(ipaddress.IPv4Address(self.source)), 0))
        self.ports = [(FIRST_SFLOW_PORT if format_name == "sflow" else FIRST_IPFIX_PORT) + each for each in replicas]
        self.encode = getattr(self, format_name)
        self.booted = time.monotonic() - self.source % 1024 * 10 - 10
        self.datagrams = self.flows = 0

    def send(self, flows: list[Flow], t0: float, t1: float) -> None:
        datagram = self.encode(flows, int((t0 - self.booted) * 1000), int((t1 - self.booted) * 1000))
        self.datagrams += 1
        self.flows += len(flows)
        for port in self.ports:
            self.socket.sendto(datagram, ("127.0.0.1", port))

    @staticmethod
    def wall_ms(uptime: int) -> int:
        """Its clock is years off."""
        return 1_600_000_000_000 + uptime

    @staticmethod
    def records(flows: list[Flow], times: bytes) -> list[bytes]:
        return [struct.pack("!IHBB2I", to, port, 17, 0, n * PACKET_BYTES, n) + times for to, port, n in flows]

    def sflow(self, flows: list[Flow], _: int, now: int) -> bytes:
        samples = [sample(to, port) for to, port, packets in flows for _ in range(packets)]
        return struct.pack("!7I", 5, 1, self.source, 0, self.datagrams + 1, now, len(samples)) + b"".join(samples)

    def ipfix(self, flows: list[Flow], since: int, now: int) -> bytes:
        times = struct.pack("!2Q", self.wall_ms(since), self.wall_ms(now))
        sets = flow_sets(2, (152, 8, 153, 8), self.records(flows, times))
        return struct.pack("!2H3I", 10, 16 + len(sets), self.wall_ms(now) // 1000, self.flows, 0) + sets

    def netflow9(self, flows: list[Flow], since: int, now: int) -> bytes:
        sets = flow_sets(0, (22, 4, 21, 4), self.records(flows, struct.pack("!2I", since, now)))
        return struct.pack("!2H4I", 9, 1 + len(flows), now, self.wall_ms(now) // 1000, self.datagrams, 0) + sets

    def netflow5(self, flows: list[Flow], since: int, now: int) -> bytes:
        seconds, ms = divmod(self.wall_ms(now), 1000)
        head = struct.pack("!2H4I4x", 5, len(flows), now, seconds, ms * 10**6, self.flows)
        layout = struct.Struct("!4xI8x4IH4xB9x")
        return head + b"".join(layout.pack(to, n, n * PACKET_BYTES, since, now, port, 17) for to, port, n in flows)


class Routers:
    """Each report covers the time since the last. When this process wakes late, the traffic has paused."""

    def __init__(self, ingresses: list[int]) -> None:
        pairs = list(zip(ingresses, ingresses[1:] + ingresses[:1]))
        self.routers = [[Router(name, number, pair) for number, pair in enumerate(pairs)] for name in FORMATS]
        self.wave: int | None = None
        self.began = self.reported = time.monotonic()
        self.sent = Counter[tuple[str, int, int]]()

    def next_slot(self) -> None:
        time.sleep(SLOT_S)
        since, self.reported = self.reported, time.monotonic()
        self.began += max(0, self.reported - since - 5 * SLOT_S)
        reports: dict[Router, list[Flow]] = {each: [(0xC0000202, WEB, 1)] for row in self.routers for each in row}
        for place, (name, case) in enumerate(CASES.items() if self.wave is not None else ()):
            routers = self.routers[(place + self.wave) % len(FORMATS)]
            for (host, port), share in case.flows.items():
                packets = range(self.sent[name, host, port], int((self.reported - self.began) * share * HOST_PPS))
                self.sent[name, host, port] += len(packets)
                for turn, count in Counter(packet % len(routers) for packet in packets).items():
                    reports[routers[turn]].append((address(name, self.wave, host), port, count))
        for router, flows in reports.items():
            router.send(flows, since, self.reported)

    def begin(self, wave: int) -> None:
        self.wave, self.began = wave, self.reported
        self.sent.clear()

    def end(self) -> dict[str, int]:
        """Gives the packets of each tracked prefix."""
        totals = Counter[str]()
        for (name, host, _), packets in self.sent.items():
            totals[prefix(name, self.wave or 0, host & 256, 24)] += packets
        self.wave = None
        return totals
