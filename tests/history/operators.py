"""The clients of operations.py publish, read, change prefixes and give orders. They record, and judge nothing."""

import asyncio
import contextlib
import ipaddress
import itertools
import json
import math
import random
import subprocess
import time
from argparse import Namespace
from collections import Counter
from collections.abc import AsyncIterator, Coroutine
from typing import Any

from clients import NO_ANSWER, NOT_SENT, PATIENCE_S, Clients, Connection
from cluster import Node
from probes import some
from record import ALLOWED_KEY, Event, prefix_of

LIMIT_PPS = 1000
PUBLISHES_PER_PREFIX = 60
ORDERS_PER_TARGET = 8
EXEMPTIONS_MS = (0, 1500, 86_400_000)
RECENT = 6  # The added prefixes that are still in use.


def host(first: str, number: int) -> str:
    return f"{ipaddress.IPv4Address(first) + number}/32"


# One after another lies in another topic and shard.
LISTED = [host("10.0.0.0", number * 12_345 % 2**15) for number in range(2**15)]
TARGETS = [host("10.1.0.0", number) for number in range(2048)]


def outcome_of(status: int) -> str:
    return {200: "confirmed", 504: "unknown", NO_ANSWER: "unknown"}.get(status, "refused")


def counts(prefixes: list[str], size: int, packets: int) -> str:
    return json.dumps({"counts": [{"prefix": prefix, "bytes": size, "packets": packets} for prefix in prefixes]})


class Operators:
    tracked = [*LISTED, *TARGETS, prefix_of(ALLOWED_KEY)]
    spare_keys = 8192

    def __init__(self, options: Namespace, clients: Clients) -> None:
        self.options = options
        self.file = options.dir / "cluster/cluster.toml"
        self.clients = clients
        self.replicas = clients.cluster.replicas
        self.recorder = clients.recorder
        self.random = random.Random(options.seed)
        self.published = Counter[str]()
        self.unsurveyed: list[tuple[str, int]] = []  # What has been saved since the last survey or rewind.
        self.listed = LISTED[:1]
        self.added: list[str] = []
        self.orders = 0
        self.last_confirmed = {"publish": 0.0, "change": 0.0, "order": 0.0}  # When each began.
        self.resting = False
        self.at_work = 0

    def work(self) -> list[Coroutine[Any, Any, None]]:
        """Two of each kind of operator, so that their calls race."""
        work = [loop(node) for node in self.replicas for loop in (self.publish_forever, self.read_forever)]
        work += [loop() for loop in (self.change_forever, self.order_forever, self.list_bans_forever) * 2]
        return [*work, self.flood_forever()]

    @contextlib.asynccontextmanager
    async def turn(self, gap_s: float) -> AsyncIterator[None]:
        await asyncio.sleep(self.random.uniform(0, 2 * gap_s))
        while self.resting:
            await asyncio.sleep(0.05)
        self.at_work += 1
        yield
        self.at_work -= 1

    def note(self, kind: str, **call: Any) -> None:
        self.recorder.add(kind, **call)
        if call["outcome"] == "confirmed":
            self.last_confirmed[kind] = max(self.last_confirmed[kind], call["t0"])

    async def await_progress(self) -> None:
        """A whole cluster must confirm a new call of each kind."""
        began = time.monotonic()
        while idle := [kind for kind, t in self.last_confirmed.items() if t < began]:
            if time.monotonic() > began + PATIENCE_S:
                self.recorder.add("stall", t=began, kinds=idle)
                raise TimeoutError
            await asyncio.sleep(0.05)

    def connect(self, node: Node | None = None) -> contextlib.closing[Connection]:
        return contextlib.closing(Connection(node or self.random.choice(self.replicas), self.clients.token))

    async def command(self, *words: object, kill_after_s: float = 3 * PATIENCE_S) -> Event:
        return await self.run(*words, "--cluster", self.file, kill_after_s=kill_after_s)

    async def run(self, *words: object, kill_after_s: float = 3 * PATIENCE_S) -> Event:
        argv = [self.options.tallycast, *words]
        began = time.monotonic()
        try:
            done = await asyncio.to_thread(subprocess.run, argv, capture_output=True, text=True, timeout=kill_after_s)
            status, printed = done.returncode, done.stdout + done.stderr
        except subprocess.TimeoutExpired:
            status, printed = -9, ""
        return {"t0": began, "t1": time.monotonic(), "status": status, "printed": printed}

    def next_prefix(self) -> str:
        if self.published[self.listed[-1]] == PUBLISHES_PER_PREFIX:
            self.listed.append(LISTED[len(self.listed)])
        added = [prefix for prefix in self.added[-RECENT:] if self.published[prefix] < PUBLISHES_PER_PREFIX]
        return self.random.choice(added) if added and self.random.random() < 0.4 else self.listed[-1]

    async def publish_forever(self, node: Node) -> None:
        connection = Connection(node, self.clients.token)
        while True:
            async with self.turn(self.clients.gap_s):
                if await connection.open():
                    prefix = self.next_prefix()
                    size, packets = 1 << self.published[prefix], 1 + self.random.getrandbits(32)
                    self.published[prefix] += 1
                    facts = {**connection.begin(NO_ANSWER), "t1": math.inf}
                    try:
                        facts, _ = await connection.call("/v1/publish", counts([prefix], size, packets))
                    finally:  # A read may show a call that the end of the run cuts short.
                        outcome = outcome_of(facts["status"])
                        self.note("publish", **facts, outcome=outcome, prefix=prefix, bytes=size, packets=packets)
                    self.unsurveyed += [(prefix, size)] * (outcome == "confirmed")

    async def read(self, connection: Connection, prefixes: list[str], local: bool) -> Event:
        query = "&".join(f"prefix={prefix}" for prefix in prefixes)
        facts, answer = await connection.call(f"/v1/totals?{query}{'&source=local' * local}")
        totals = {total["prefix"]: [total["bytes"], total["packets"]] for total in answer.get("totals", [])}
        return {**facts, "age_ms": answer.get("age_ms"), "totals": totals}

    async def read_forever(self, node: Node) -> None:
        connection = Connection(node, self.clients.token)
        while True:
            await asyncio.sleep(self.random.uniform(0, 4 * self.clients.gap_s))
            prefixes = [*self.listed[-2:], self.random.choice(self.listed)]
            if self.added and self.random.random() < 0.5:
                prefixes = [self.random.choice(self.added[-2 * RECENT :])]
            read = await self.read(connection, prefixes, local=self.random.random() < 0.25)
            if read["status"] != NOT_SENT:
                self.recorder.add("read", **read)

    async def change_forever(self) -> None:
        while True:
            async with self.turn(0.2):
                verb = self.random.choice(("add", "add", "retire")) if self.added else "add"
                prefixes = self.random.sample(self.added[-RECENT:], min(len(self.added), self.random.randint(1, 2)))
                if verb == "add":
                    self.added.append(host("10.2.0.0", len(self.added)))
                    prefixes[:1] = self.added[-1:]
                facts = await self.command("prefixes", verb, *prefixes)
                outcome = {0: "confirmed", 1: "refused"}.get(facts["status"], "unknown")
                for prefix in prefixes:
                    self.note("change", **facts, outcome=outcome, verb=verb, prefix=prefix)

    def targets(self, count: int) -> list[str]:
        """They keep changing, since an order with an unknown outcome excuses its state for good."""
        return TARGETS[: 2 + self.orders // ORDERS_PER_TARGET][-count:]

    async def order_forever(self) -> None:
        """An order is tried up to three times under one `request`, and may then be repeated after a later one."""
        confirmed: list[tuple[str, str]] = []
        while True:
            async with self.turn(0.15):
                self.orders += 1
                verb = self.random.choice(("ban", "unban", "unban"))
                order: Event = {"prefix": self.random.choice(self.targets(2)), "request": f"order-{self.orders}"}
                if verb == "unban":
                    order["for_ms"] = self.random.choice(EXEMPTIONS_MS)
                call, began, outcome = (f"/v1/{verb}", json.dumps(order)), time.monotonic(), "refused"
                for _ in range(self.random.choice((1, 3))):
                    with self.connect() as connection:
                        facts, answer = await connection.call(*call)
                    outcome = outcome if outcome_of(facts["status"]) == "refused" else outcome_of(facts["status"])
                    if outcome != "unknown":
                        break
                facts.update(t0=began, error=answer.get("error"))
                self.note("order", **facts, **order, verb=verb, outcome=outcome)
                confirmed = [*confirmed[-1:], call] if outcome == "confirmed" else []
                if len(confirmed) == 2 and self.random.random() < 0.3:
                    with self.connect() as connection:
                        self.recorder.add("repeat", **(await connection.call(*confirmed[0]))[0], call=confirmed[0])

    async def flood_forever(self) -> None:
        """The targets of orders get twenty times their limit."""
        while True:
            async with self.turn(0.1):
                with self.connect() as connection:
                    now, packets = time.time(), 2 * LIMIT_PPS
                    path = f"/v1/publish?from={now}&to={now}&split=true"
                    await connection.call(path, counts(self.targets(6), packets, packets))

    async def list_bans_forever(self) -> None:
        while True:
            await asyncio.sleep(0.1)
            facts, answer = await self.clients.call(self.random.choice(self.replicas), "/v1/bans")
            if facts["status"] == 200 and answer["fresh"]:
                states = dict.fromkeys(self.targets(len(TARGETS)), "free")
                states.update({each["prefix"]: "exempt" for each in answer["exemptions"]})
                states.update({each["prefix"]: "suspended" for each in answer["suspended"]})
                states.update({ban["prefix"]: "by hand" if ban["by_hand"] else "free" for ban in answer["bans"]})
                flooded = [ban["prefix"] for ban in answer["bans"] if not ban["by_hand"]]
                self.recorder.add("fresh_bans", **facts, states=states, flooded=flooded)

    async def totals_of(self, connection: Connection, prefixes: list[str]) -> Event:
        """None stands for a prefix with no key, and one that the replica refuses to read is left out."""
        if len(prefixes) <= 1000:
            read = await self.read(connection, prefixes, local=True)
            if read["status"] != 404 or len(prefixes) == 1:
                return dict.fromkeys(prefixes) if read["status"] == 404 else read["totals"]
        half = len(prefixes) // 2
        return await self.totals_of(connection, prefixes[:half]) | await self.totals_of(connection, prefixes[half:])

    async def view_of(self, node: Node, probed: list[str]) -> Event | None:
        """A publish of nothing shows whether a prefix is tracked."""
        with self.connect(node) as connection:
            totals = await self.totals_of(connection, self.listed + self.added)
            said = {each: (await connection.call("/v1/publish", counts([each], 0, 0)))[0]["status"] for each in probed}
        if len(totals) < len(self.listed + self.added) or not {200, 404}.issuperset(said.values()):
            return None
        return {"totals": totals, "tracked": {prefix: status == 200 for prefix, status in said.items()}}

    @contextlib.asynccontextmanager
    async def at_rest(self) -> AsyncIterator[None]:
        """Holds up all writers, and surveys some replicas until they agree."""
        self.resting = True
        while self.at_work:
            await asyncio.sleep(0.02)
        began = time.monotonic()
        probed = self.added[-3 * RECENT :] + self.random.sample(self.added, min(RECENT, len(self.added)))
        nodes = some(self.random.sample(self.replicas, len(self.replicas)))
        while True:
            asked = time.monotonic()
            answers = await asyncio.gather(*(self.view_of(node, probed) for node in nodes))
            views = [view for view, _ in itertools.groupby(answers)]
            if (len(views) == 1 and views[0] and self.holds_all(views[0])) or asked > began + PATIENCE_S / 3:
                break
            await asyncio.sleep(0.2)
        self.recorder.add("survey", t0=began, t1=time.monotonic(), views=views)
        self.unsurveyed.clear()
        yield
        self.resting = False

    def holds_all(self, view: Event) -> bool:
        """Replicas that take sums can agree while all are behind."""
        return all((view["totals"][prefix] or [size])[0] & size for prefix, size in self.unsurveyed)
