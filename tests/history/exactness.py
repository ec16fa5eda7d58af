"""The checks that no shortage of CPU can excuse.

A client knows only that a node acted between its call's `t0` and `t1`. Every comparison takes the end of that span
that favours the product, so a slow client can hide a breach but never invent one.
"""

import math
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import accumulate
from typing import NamedTuple

from record import CROWD_KEY, TOPICS, Event, History, packet_bytes, shard_of, topic_of, twin_of

FRESH_MS = 20
SILENT_S = 1  # The protocol's 300 ms, with room for updates that were on their way.
UNKNOWN = (0, 504)

Span = tuple[float, float]


class Finding(NamedTuple):
    check: str
    t: float
    evidence: str
    kind: str = "breach"  # Or "late" for a time bound, or "starved" if the wait for a core explains it.


@dataclass
class Ledger:
    """The calls to one key that were not refused. A right total is the sum of the first n of them."""

    replica: int
    sums: list[int] = field(default_factory=lambda: [0])
    sent: list[float] = field(default_factory=list)
    saved_at: list[float] = field(default_factory=list)
    saved_count: list[int] = field(default_factory=lambda: [0])
    earlier: int | None = None  # The ledger that its replica had before.

    def add(self, call: Event) -> None:
        self.sums.append((self.sums[-1] + call["bytes"]) % 2**64)
        self.sent.append(call["t0"])
        if call["status"] == 200:
            self.saved_at.append(call["t1"])
            self.saved_count.append(len(self.sent))

    def saved_before(self, t: float) -> int:
        return self.saved_count[bisect_left(self.saved_at, t)]


class Pool:
    """The calls to a key that all publishers share, with their packets, except those that were refused."""

    def __init__(self, calls: list[tuple[Event, int]], settle_times: list[float]) -> None:
        self.open_calls = [
            (call, packets)
            for call, packets in calls
            if call["status"] != 200 or bisect_right(settle_times, call["t0"]) < bisect_right(settle_times, call["t1"])
        ]
        self.sent = self.running_sums((call["t0"], packets) for call, packets in calls)
        self.saved = self.running_sums((call["t1"], packets) for call, packets in calls if call["status"] == 200)

    @staticmethod
    def running_sums(timed: Iterator[tuple[float, int]]) -> tuple[list[float], list[int]]:
        ordered = sorted(timed)
        return [t for t, _ in ordered], [0, *accumulate(packets for _, packets in ordered)]

    def sent_before(self, t: float) -> int:
        return self.sent[1][bisect_left(self.sent[0], t)]

    def saved_before(self, t: float) -> int:
        return self.saved[1][bisect_left(self.saved[0], t)]

    def can_settle_at(self, total: int, t: float) -> bool:
        """Whether the calls that were saved before `t`, and any of the others made by then, add up to `total`."""
        sums = 1 << self.saved_before(t)  # One bit for each sum that is possible.
        for call, packets in self.open_calls:
            if call["t0"] < t and not (call["status"] == 200 and call["t1"] < t):
                sums |= sums << packets
        return bool(sums >> total & 1)


class Downtimes:
    """When each node was certainly dead or paused."""

    def __init__(self, history: History) -> None:
        self.started = {(e["node"], e["life"]): e["t"] for e in history("node") if e["action"] == "start"}
        self.down: dict[str, list[Span]] = {node: [] for node, _ in self.started}
        since: dict[str, float] = {}
        for event in history("node"):
            if event["action"] in ("stop", "pause"):
                since.setdefault(event["node"], event["t"])
            elif event["action"] in ("start", "resume") and event["node"] in since:
                self.down[event["node"]].append((since.pop(event["node"]), event["t"]))
        for node, t in since.items():
            self.down[node].append((t, math.inf))

    def down_until(self, node: str, t: float) -> float:
        """The first moment from `t` on at which the node can have run."""
        spans = self.down[node]
        at = bisect_left(spans, (t, math.inf))
        return max(t, spans[at - 1][1]) if at else t

    def down_throughout(self, role: str, t0: float, t1: float) -> list[bool]:
        """For each node of the role, in the order of their ids."""
        count = sum(node.startswith(role) for node in self.down)
        return [self.down_until(f"{role} {number}", t0) > t1 for number in range(count)]


class Facts(Downtimes):
    """What was published."""

    def __init__(self, history: History) -> None:
        super().__init__(history)
        self.setup = next(iter(history("setup")))
        self.ledgers: dict[int, Ledger] = {}
        latest: dict[int, int] = {}
        shared: dict[int, list[tuple[Event, int]]] = defaultdict(list)
        for call in history("publish"):
            if call["key"] not in self.ledgers:
                self.ledgers[call["key"]] = Ledger(call["replica"], earlier=latest.get(call["replica"]))
                self.ledgers[twin_of(call["key"])] = self.ledgers[call["key"]]
                latest[call["replica"]] = call["key"]
            if call["status"] in (200, *UNKNOWN):
                self.ledgers[call["key"]].add(call)
                for key, packets in call["shared"]:
                    shared[key].append((call, packets))
        settle_times = [settle["t"] for settle in history("settle")]
        self.pools = [Pool(shared[key], settle_times) for key in range(CROWD_KEY)]

    def saved_before(self, key: int, t: float) -> int:
        if key < CROWD_KEY:
            return self.pools[key].saved_before(t)
        return self.ledgers[key].saved_before(t) if key in self.ledgers else 0


def wrong_sum(facts: Facts, key: int, size: int, packets: int, t: float) -> bool:
    if key < CROWD_KEY:
        return packets > facts.pools[key].sent_before(t) or size != packets * packet_bytes(key)
    ledger = facts.ledgers.get(key) or Ledger(-1)
    return packets > bisect_left(ledger.sent, t) or size != ledger.sums[packets]


def check_totals(facts: Facts, read: Event) -> Iterator[tuple[str, str]]:
    node = f"replica {read['replica']}"
    given = facts.down_until(node, read["t0"])
    given = given if given <= read["t1"] else read["t0"]
    owed = {"P5 caught up": facts.started[node, read["life"]]}
    if read["age_ms"] is not None:
        owed["P4 age"] = given - read["age_ms"] / 1000
    seen = {key: packets for key, _, packets in read["totals"]}
    for key, size, packets in read["totals"]:
        if CROWD_KEY <= key < facts.setup["first_ledger"]:
            if size != packets * packet_bytes(key):
                yield "P1 sum", f"key {key} has {size} bytes for {packets} packets"
            continue
        if wrong_sum(facts, key, size, packets, read["t1"]):
            yield "P1 sum", f"key {key}: no first calls add up to {size} bytes and {packets} packets"
        for check, t in owed.items():
            if packets < facts.saved_before(key, t):
                yield check, f"key {key} holds {packets} of {facts.saved_before(key, t)}, at age {read['age_ms']} ms"
    yield from check_order(facts, seen)


def check_order(facts: Facts, seen: dict[int, int]) -> Iterator[tuple[str, str]]:
    for key, packets in seen.items():
        if not packets or not (ledger := facts.ledgers.get(key)):
            continue
        if ledger.earlier is not None and ledger.earlier in seen and key % 2 == 0:
            if seen[ledger.earlier] < facts.ledgers[ledger.earlier].saved_count[-1]:
                yield "P2 lives", f"key {key} has begun, but key {ledger.earlier} lacks saved calls"
        if seen.get(twin_of(key), packets) < packets:
            yield "P2 one instant", f"key {key} holds {packets} calls, and its twin {seen[twin_of(key)]}"


def check_labels(facts: Facts, read: Event) -> Iterator[tuple[str, str]]:
    if not read["fresh"]:
        if read["require_fresh"]:
            yield "P4 label", "a stale answer to require=fresh"
        if facts.setup["shards"] > 1:
            asked = {shard_of(key, facts.setup["shards"]) for key, _, _ in read["totals"]}
            if not read["stale_shards"] or not asked.issuperset(read["stale_shards"]):
                yield "P4 label", f"stale for the shards {read['stale_shards']}, with keys in {asked}"
        return
    if read["age_ms"] is None or not 0 <= read["age_ms"] <= (read.get("bound_ms") or FRESH_MS):
        yield "P4 label", f"fresh at age {read['age_ms']} ms"
    if 2 * len({*read["silent"], *read["holding"]}) > sum(node.startswith("replica") for node in facts.down):
        yield "P4 label", f"fresh with {read['silent']} silent and {read['holding']} holding counts back"


class Highest:
    """The most that one run of a replica has answered for each key, and when."""

    def __init__(self) -> None:
        self.totals: dict[int, tuple[int, float]] = {}

    def note(self, read: Event) -> None:
        for key, _, packets in read["totals"]:
            if packets > self.totals.get(key, (0, 0))[0]:
                self.totals[key] = (packets, read["t1"])

    def falls(self, read: Event) -> Iterator[tuple[str, str]]:
        for key, _, packets in read["totals"]:
            most, when = self.totals.get(key, (0, 0))
            if packets < most and when < read["t0"]:
                yield "P2 never falls", f"key {key} fell from {most} to {packets}"


def check_reads(history: History, facts: Facts) -> Iterator[Finding]:
    highest: dict[tuple[int, int], Highest] = defaultdict(Highest)
    for read in history("read"):
        who = f"replica {read['replica']}, life {read['life']}{', own memory' * read['local']}"
        if read["status"] not in (0, 200, 503):
            yield Finding("HTTP status", read["t0"], f"{who} answered a read with {read['status']}")
        if read["status"] != 200:
            continue
        before = highest[read["replica"], read["life"]]
        for check, evidence in (*check_totals(facts, read), *check_labels(facts, read), *before.falls(read)):
            yield Finding(check, read["t0"], f"{who}: {evidence}")
        before.note(read)


def check_early_flags(history: History, facts: Facts) -> Iterator[Finding]:
    """A replica that refuses to read its own memory as not caught up cannot have listed its alerts before.

    With several shards it may, since it serves those in which it has caught up.
    """
    if facts.setup["shards"] > 1:
        return
    listed: dict[tuple[int, int], float] = {}
    for answer in history("alerts"):
        if answer["status"] == 200:
            listed.setdefault((answer["replica"], answer["life"]), answer["t1"])
    for read in history("read"):
        run = (read["replica"], read["life"])
        own = (read["local"] or not facts.setup["sums"]) and "behind an earlier answer" not in (read.get("error") or "")
        if read["status"] == 503 and own and not read["require_fresh"] and listed.get(run, math.inf) < read["t0"]:
            yield Finding("P5 flags", read["t0"], f"replica {run[0]}, life {run[1]} listed alerts before catching up")


def check_silence(history: History, facts: Facts) -> Iterator[Finding]:
    replicas = {int(node.split()[1]): node for node in facts.down if node.startswith("replica")}
    for read in history("read"):
        if read.get("fresh"):
            for replica, node in replicas.items():
                if replica not in read["silent"] and facts.down_until(node, read["t0"] - SILENT_S) > read["t1"]:
                    evidence = f"replica {read['replica']} does not name {node}, which has been down for {SILENT_S} s"
                    yield Finding("P4 silent", read["t0"], evidence)


def check_publishes(history: History, facts: Facts) -> Iterator[Finding]:
    """Under overload, a call's counts may travel in a catch-all topic, whose number is above those of the keys."""
    stamps: set[tuple[str, int, int]] = set()
    for call in history("publish"):
        t0, t1, who = call["t0"], call["t1"], f"replica {call['replica']}, key {call['key']}"
        if call["status"] not in (-1, 200, 503, *UNKNOWN) or (call["status"] == 200) != bool(call["acks"]):
            yield Finding("HTTP status", t0, f"{who}: {call['status']} with stamps {call['acks']}")
        if call["status"] != 200:
            continue
        keys = [call["key"], twin_of(call["key"]), *(key for key, _ in call["shared"])]
        stamped, topics = {topic for _, topic, _ in call["acks"]}, set(map(topic_of, keys))
        if stamped and stamped != topics and not (max(stamped) >= TOPICS and topics >= stamped & set(range(TOPICS))):
            yield Finding("P7 stamp", t0, f"{who}: the stamps {call['acks']} are not for the topics of its keys")
        down = facts.down_throughout("witness", t0, t1)
        shards = {shard_of(key, facts.setup["shards"]) for key in keys}
        if any(sum(down[3 * at : 3 * at + 3]) >= 2 for at in shards) or all(facts.down_throughout("switch", t0, t1)):
            yield Finding("P6 false save", t0, f"{who}: saved with two witnesses or all switches down")
        for stamp in set(map(tuple, call["acks"])):
            if stamp in stamps:
                yield Finding("P7 stamp", t0, f"{who}: {stamp} was issued before")
            stamps.add(stamp)


def check_settled_totals(history: History, facts: Facts) -> Iterator[Finding]:
    flooded = Counter[int]()
    for sent in history("traffic"):
        flooded[sent["key"]] += sent["packets"]
    for settle in history("settle"):
        for key, _, packets in settle["totals"] or []:
            saved = facts.saved_before(key, settle["t"])
            if packets < saved:
                yield Finding("P6 saved is kept", settle["t"], f"{settle['during']}: key {key}: {packets} of {saved}")
            elif key < CROWD_KEY and not facts.pools[key].can_settle_at(packets, settle["t"]):
                yield Finding("P1 sum", settle["t"], f"key {key}: no choice of the unknown calls gives {packets}")
            if key in flooded and packets > flooded[key]:
                yield Finding("P1 sum", settle["t"], f"key {key} has {packets} of {flooded[key]} packets")


def check_sprays(history: History, _: Facts) -> Iterator[Finding]:
    """Every datagram that reached a replica is counted once in the end. Until then, fresh answers say who is behind."""
    ever_sent = 0
    for spray in history("spray"):
        times, sent = zip(*spray["sent"])
        ever_sent += sent[-1]
        first, last = spray["polls"][0], spray["polls"][-1]
        base = first["count"] - spray["dropped"]
        if last["count"] > ever_sent:
            yield Finding("P1 sum", spray["t"], f"{spray['during']}: {last['count']} of {ever_sent} datagrams")
        if last["count"] < base + sent[-1] or last["holding"]:
            evidence = f"{spray['during']}: {base + sent[-1] - last['count']} missing, and {last['holding']} hold back"
            yield Finding("P6 carried forward", spray["t"], evidence)
            continue
        for poll in spray["polls"]:
            owed = base + sent[max(0, bisect_left(times, poll["t0"] - SILENT_S) - 1)]
            if poll["fresh"] and not poll["holding"] and not poll["silent"] and poll["count"] < owed:
                evidence = f"replica {poll['replica']} names nobody, and lacks {owed - poll['count']} old datagrams"
                yield Finding("P4 holding", poll["t0"], evidence)


def check_crashes(history: History) -> Iterator[Finding]:
    for event in history("node"):
        stopped_badly = event["action"] == "stop" and event["code"] not in (0, 1, -event["signal"])
        if event["action"] in ("crash", "stuck") or stopped_badly:
            yield Finding("stays up", event["t"], str(event))


def check_processes(history: History, facts: Facts) -> Iterator[Finding]:
    yield from check_crashes(history)
    if not list(history("end")) or not any(ledger.saved_at for ledger in facts.ledgers.values()):
        yield Finding("makes progress", max(facts.started.values()), "the run did not finish, or saved nothing")
