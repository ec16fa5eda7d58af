"""The HTTP clients: one publisher and one reader for each replica. They record, and judge nothing."""

import asyncio
import json
import random
import time
from datetime import datetime

from cluster import Cluster, Node
from record import FIRST_FLOOD_KEY, SHARED_KEY, WIDE_KEYS, Event, key_of, packet_bytes, prefix_of

NO_ANSWER = 0
NOT_SENT = -1
PATIENCE_S = 60
WIDE_SHARE = 0.05


class Connection:
    """A kept connection. It reaches one life of its node, and reconnects only between calls."""

    def __init__(self, node: Node, token: str) -> None:
        self.node = node
        self.token = token
        self.streams: tuple[asyncio.StreamReader, asyncio.StreamWriter] | None = None
        self.life = 0

    async def open(self) -> bool:
        if self.streams and self.streams[0].at_eof():
            self.close()
        if not self.streams and self.node.process:
            try:
                self.streams = await asyncio.open_connection("127.0.0.1", self.node.port)
                self.life = self.node.life
            except OSError:
                pass
        return self.streams is not None

    def close(self) -> None:
        if self.streams:
            self.streams[1].close()
        self.streams = None

    async def call(self, path: str, body: str = "") -> tuple[Event, Event]:
        """Gives the call's facts and its answer. The node acted between `t0` and `t1`."""
        await self.open()
        facts = {"replica": self.node.id, "life": self.life, "t0": time.monotonic(), "status": NOT_SENT}
        answer = b""
        if self.streams:
            reader, writer = self.streams
            head = f"Host: localhost\r\nAuthorization: Bearer {self.token}\r\nContent-Length: {len(body)}"
            writer.write(f"{'POST' if body else 'GET'} {path} HTTP/1.1\r\n{head}\r\n\r\n{body}".encode())
            try:
                async with asyncio.timeout(PATIENCE_S):
                    reply = (await reader.readuntil(b"\r\n\r\n")).lower()
                    answer = await reader.readexactly(int(reply.split(b"content-length:")[1].split()[0]))
                facts["status"] = int(reply.split()[1])
            except (OSError, EOFError):
                facts["status"] = NO_ANSWER
                self.close()
        facts["t1"] = time.monotonic()
        return facts, json.loads(answer) if answer.startswith(b"{") else {}


class Clients:
    """A ledger is a key that one connection publishes to, one call after another, each with 1 packet and random bytes.

    Its total therefore says exactly which calls it holds. Each call also adds a packet to the key that all share.
    Some add to many more shared keys, with counts of all widths, so that their updates have full blocks.
    """

    def __init__(self, cluster: Cluster, token: str, ledgers: range, rate: float, seed: int) -> None:
        self.cluster = cluster
        self.recorder = cluster.recorder
        self.token = token
        self.first_ledger = ledgers.start
        self.random = random.Random(seed)
        count = len(cluster.replicas)
        each = len(ledgers) // count
        self.unused = [iter(ledgers[i * each : (i + 1) * each]) for i in range(count)]
        self.used: list[list[int]] = [[] for _ in range(count)]
        self.gap_s = count / rate
        self.publishing = True
        self.in_flight = 0
        self.watched: list[Node] = []  # Replicas in trouble, which are read more often.

    async def call(self, node: Node, path: str) -> tuple[Event, Event]:
        connection = Connection(node, self.token)
        try:
            return await connection.call(path)
        finally:
            connection.close()

    async def publish_forever(self, node: Node) -> None:
        connection = Connection(node, self.token)
        owner = None
        while True:
            await asyncio.sleep(self.random.uniform(0, 2 * self.gap_s))
            if not (await connection.open() and self.publishing):
                continue
            if owner is not connection.streams:
                owner = connection.streams
                self.used[node.id].append(next(self.unused[node.id]))
            self.in_flight += 1
            await self.publish(connection, self.used[node.id][-1])
            self.in_flight -= 1

    async def publish(self, connection: Connection, key: int) -> None:
        size = 1 + self.random.getrandbits(self.random.choice((11, 20, 33, 63)))
        shared = [(SHARED_KEY, 1)]
        if self.random.random() < WIDE_SHARE:
            widths = self.random.sample((0, 3, 8, 11), 2)
            keys = self.random.sample(WIDE_KEYS, self.random.randint(1, len(WIDE_KEYS)))
            shared += [(each, 1 + self.random.getrandbits(self.random.choice(widths))) for each in keys]
        counts = [{"prefix": prefix_of(key), "bytes": size, "packets": 1}]
        counts += [{"prefix": prefix_of(each), "bytes": n * packet_bytes(each), "packets": n} for each, n in shared]
        facts, answer = await connection.call("/v1/publish", json.dumps({"counts": counts}))
        acks = [[ack["epoch"], ack["topic"], ack["sequence"]] for ack in answer.get("acks", [])]
        self.recorder.add("publish", **facts, key=key, bytes=size, shared=shared, acks=acks)

    def some_keys(self) -> list[int]:
        chosen = self.random.sample(self.used, min(8, len(self.used)))
        return [SHARED_KEY, self.random.choice(WIDE_KEYS)] + [key for ledgers in chosen for key in ledgers[-2:]]

    async def read_forever(self, node: Node) -> None:
        connection = Connection(node, self.token)
        due, serving = 0.0, False
        while True:
            await asyncio.sleep(0.005 if node in self.watched else min(0.1, self.gap_s))
            if node in self.watched or time.monotonic() > due:
                due = time.monotonic() + self.random.uniform(0, self.gap_s)
                if node in self.watched and node.process and not serving:
                    await self.read_alerts(node, range(FIRST_FLOOD_KEY, self.first_ledger))
                serving = bool(await self.read(connection, self.some_keys()))

    async def read(self, connection: Connection, keys: list[int]) -> Event | None:
        strict = self.random.random() < 0.1 and self.publishing
        query = "&".join(f"prefix={prefix_of(key)}" for key in keys) + "&require=fresh" * strict
        facts, answer = await connection.call(f"/v1/totals?{query}")
        if facts["status"] == 200:
            facts.update(fresh=answer["fresh"], age_ms=answer["age_ms"], silent=answer["silent_publishers"])
            facts["totals"] = [[key_of(t["prefix"]), t["bytes"], t["packets"]] for t in answer["totals"]]
        if facts["status"] != NOT_SENT:
            self.recorder.add("read", **facts, require_fresh=strict)
        return facts if facts["status"] == 200 else None

    async def read_all(self, node: Node, keys: list[int]) -> list[list[int]] | None:
        connection = Connection(node, self.token)
        parts = [await self.read(connection, keys[at : at + 1000]) for at in range(0, len(keys), 1000)]
        connection.close()
        return [total for part in parts if part for total in part["totals"]] if all(parts) else None

    async def read_alerts(self, node: Node, skip: range) -> Event:
        """Records the replica's alerts, except those for the keys in `skip`."""
        facts, answer = await self.call(node, "/v1/alerts")
        offset = time.time() - time.monotonic()
        facts["alerts"] = [
            {
                "key": key_of(alert["prefix"]),
                "started": datetime.fromisoformat(alert["started"]).timestamp() - offset,
                "peak_pps": alert["peak"]["packets_per_s"],
            }
            for alert in answer.get("alerts", [])
            if key_of(alert["prefix"]) not in skip
        ]
        self.recorder.add("alerts", **facts)
        return facts

    async def life_of(self, node: Node) -> object:
        """Waits until the node answers."""
        async with asyncio.timeout(PATIENCE_S):
            while "run" not in (status := (await self.call(node, "/v1/status"))[1]):
                await asyncio.sleep(0.02)
        return status["run"]

    async def wait_until_ready(self, nodes: list[Node]) -> None:
        deadline = time.monotonic() + PATIENCE_S
        for node in nodes:
            while (await self.call(node, "/readyz"))[0]["status"] != 200:
                self.cluster.note_crashes()
                await self.cluster.start([node])
                if time.monotonic() > deadline:
                    self.cluster.note(node, "stuck", status=(await self.call(node, "/v1/status"))[1])
                    raise TimeoutError(f"{node.name} did not become ready")
                await asyncio.sleep(0.02)
