"""The HTTP clients: one publisher and one reader for each replica. They record, and judge nothing."""

import asyncio
import contextlib
import json
import random
import re
import subprocess
import time
from collections import Counter
from datetime import datetime

from cluster import Cluster, Node
from record import SHARED_KEY, TOPICS, WIDE_KEYS, Event, key_of, packet_bytes, prefix_of, shard_of, twin_of

NO_ANSWER = 0
NOT_SENT = -1
PATIENCE_S = 60
WIDE_SHARE = 0.05
LOCAL_SHARE = 0.25
STRICT_SHARE = 0.1


def ledger_stride(replicas: int) -> int:
    """From one ledger of a replica to its next, which is then in the same topic."""
    return -(-2 * replicas // TOPICS) * TOPICS


def unconfirmed_in(answer: Event) -> list[str]:
    return [ban["prefix"] for ban in answer.get("bans", []) if ban.get("confirmed") is False]


def monotonic_of(utc: str) -> float:
    return datetime.fromisoformat(utc).timestamp() - time.time() + time.monotonic()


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
                self.streams = await self.node.connect()
                self.life = self.node.life
            except OSError:
                pass
        return self.streams is not None

    def close(self) -> None:
        if self.streams:
            self.streams[1].close()
        self.streams = None

    def begin(self, status: int) -> Event:
        return {"replica": self.node.id, "life": self.life, "t0": time.monotonic(), "status": status}

    async def call(self, path: str, body: str = "") -> tuple[Event, Event]:
        """Gives the call's facts and its answer. The node acted between `t0` and `t1`."""
        await self.open()
        facts = self.begin(NOT_SENT)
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
        return facts, json.loads(answer) if answer.startswith(b"{") else {"text": answer.decode()}


class Clients:
    """A ledger is a key that one connection publishes to, one call after another, each with 1 packet and random bytes.

    Its total therefore says exactly which calls it holds. Each call adds the same to the ledger's twin, and a packet to
    the key that all share. Some add to many more shared keys, with counts of all widths, so that they fill blocks.
    A call has only the shared keys of its ledger's shard.
    """

    def __init__(self, cluster: Cluster, token: str, ledgers: range, rate: float, seed: int) -> None:
        self.cluster = cluster
        self.recorder = cluster.recorder
        self.token = token
        self.random = random.Random(seed)
        count = len(cluster.replicas)
        self.unused = [iter(ledgers[2 * i :: ledger_stride(count)]) for i in range(count)]
        self.saved = Counter[int]()  # The saved calls of each ledger.
        self.used: list[list[int]] = [[] for _ in range(count)]
        self.gap_s = count / rate
        self.publishing = True
        self.widths = (0, 3, 6, 8)  # In bits, of the packets for the wide keys.
        self.states_times = True  # Releases before 0.7.0 refuse them.
        self.in_flight = 0
        self.seen_alerts: set[tuple[int, int, int]] = set()
        self.watched: list[Node] = []  # Replicas in trouble, which are read more often.
        self.bounds_ms: list[int] = []  # Each read names one of these freshness bounds, or none for a 0.

    async def call(self, node: Node, path: str) -> tuple[Event, Event]:
        with contextlib.closing(Connection(node, self.token)) as connection:
            return await connection.call(path)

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
        size = max(1, self.random.getrandbits(self.random.choice((11, 20, 33, 63))))
        shared = [(SHARED_KEY, 1)]
        if self.random.random() < WIDE_SHARE:
            widths = self.random.sample(self.widths, 2)
            keys = self.random.sample(WIDE_KEYS, self.random.randint(1, len(WIDE_KEYS)))
            shared += [(each, 1 + self.random.getrandbits(self.random.choice(widths))) for each in keys]
        shards = self.cluster.shards
        shared = [(each, n) for each, n in shared if shard_of(each, shards) == shard_of(key, shards)]
        counts = [{"prefix": prefix_of(each), "bytes": size, "packets": 1} for each in (key, twin_of(key))]
        counts += [{"prefix": prefix_of(each), "bytes": n * packet_bytes(each), "packets": n} for each, n in shared]
        query = f"?from={(now := time.time())}&to={now}" * self.states_times
        # If the run is cut short during the call, the node may have counted it, and a read may have shown that.
        facts, acks = connection.begin(NO_ANSWER), []
        try:
            facts, answer = await connection.call(f"/v1/publish{query}", json.dumps({"counts": counts}))
            acks = [[ack["epoch"], ack["topic"], ack["sequence"]] for ack in answer.get("acks", [])]
        finally:
            facts.setdefault("t1", time.monotonic())
            self.recorder.add("publish", **facts, key=key, bytes=size, shared=shared, acks=acks)
        self.saved[key] += bool(acks)

    def some_keys(self) -> list[int]:
        chosen = self.random.sample(self.used, min(8, len(self.used)))
        latest = [twin_of(ledgers[-1]) for ledgers in chosen if ledgers]
        return [SHARED_KEY, self.random.choice(WIDE_KEYS), *latest, *(key for each in chosen for key in each[-2:])]

    async def read_forever(self, node: Node) -> None:
        connection = Connection(node, self.token)
        due, serving = 0.0, False
        while True:
            await asyncio.sleep(0.005 if node in self.watched else min(0.1, self.gap_s))
            if node in self.watched or time.monotonic() > due:
                due = time.monotonic() + self.random.uniform(0, self.gap_s)
                if node in self.watched and node.process and not serving:
                    await self.read_alerts(node)
                local = self.random.random() < LOCAL_SHARE
                strict = self.random.random() < STRICT_SHARE
                serving = bool(await self.read(connection, self.some_keys(), local, strict))

    async def read(self, connection: Connection, keys: list[int], local: bool, strict: bool = False) -> Event | None:
        query = "&".join(f"prefix={prefix_of(key)}" for key in keys)
        bound_ms = self.random.choice(self.bounds_ms) if self.bounds_ms else 0
        query += f"&max_age_ms={bound_ms}" * bool(bound_ms)
        facts, answer = await connection.call(f"/v1/totals?{query}{'&source=local' * local}{'&require=fresh' * strict}")
        if facts["status"] == 200:
            facts.update(fresh=answer["fresh"], age_ms=answer["age_ms"], stale_shards=answer.get("stale_shards", []))
            facts.update(bound_ms=bound_ms)
            facts.update(silent=answer["silent_publishers"], holding=answer["holding_publishers"])
            facts["totals"] = [[key_of(t["prefix"]), t["bytes"], t["packets"]] for t in answer["totals"]]
        if facts["status"] != NOT_SENT:
            self.recorder.add("read", **facts, local=local, require_fresh=strict, error=answer.get("error"))
        return facts if facts["status"] == 200 else None

    async def read_once(self, node: Node, keys: list[int], local: bool = False) -> Event | None:
        with contextlib.closing(Connection(node, self.token)) as connection:
            return await self.read(connection, keys, local)

    async def read_all(self, node: Node, keys: list[int]) -> list[list[int]] | None:
        """From the replica's own memory."""
        parts = [await self.read_once(node, keys[at : at + 1000], local=True) for at in range(0, len(keys), 1000)]
        return [total for part in parts if part for total in part["totals"]] if all(parts) else None

    async def read_detection(self, node: Node) -> Event:
        """What the node says of its detection, in its status and in its metrics."""
        facts, status = await self.call(node, "/v1/status")
        metrics = (await self.call(node, "/metrics"))[1].get("text", "")
        facts.update(detection=status.get("detection"), problems=status.get("problems"), fresh=status.get("fresh"))
        facts["metric_causes"] = re.findall(r'(?m)^tallycast_detection_weakened{.*cause="(\w+)".*} 1$', metrics)
        facts["metric_sure"] = re.findall(r"(?m)^tallycast_detection_sure_packets_per_second{.*} (.+)$", metrics)
        facts["holding"] = re.findall(r"(?m)^tallycast_holding_publishers{.*} ([1-9].*)$", metrics)
        facts["active"] = (await self.call(node, "/v1/alerts?count=1"))[1].get("active")
        return facts

    async def run_status(self, node: Node) -> str:
        """What `tallycast status` prints about a replica."""
        command = [node.argv[0], "status", "--cluster", node.argv[node.argv.index("--cluster") + 1]]
        command += ["--replica", str(node.id)]
        return (await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True)).stdout

    async def read_alerts(self, node: Node, key: int | None = None) -> Event:
        """Records the replica's alerts for `key`, and those that it has not listed before."""
        facts, answer = await self.call(node, "/v1/alerts")
        facts["alerts"] = []
        for alert in answer.get("alerts", []):
            identity = (node.id, facts["life"], alert["id"])
            if key_of(alert["prefix"]) == key or identity not in self.seen_alerts:
                self.seen_alerts.add(identity)
                raised = {"key": key_of(alert["prefix"]), "started": monotonic_of(alert["started"])}
                facts["alerts"].append({**raised, "peak_pps": alert["peak"]["packets_per_s"]})
        self.recorder.add("alerts", **facts)
        return facts

    async def read_bans_forever(self, node: Node) -> None:
        while True:
            facts, answer = await self.call(node, "/v1/bans")
            if facts["status"] == 200:
                prefixes = [ban["prefix"] for ban in answer["bans"]]
                self.recorder.add("bans", **facts, prefixes=prefixes, unconfirmed=unconfirmed_in(answer))
            await asyncio.sleep(0.25)

    async def life_of(self, node: Node) -> object:
        """Waits until the node answers."""
        async with asyncio.timeout(PATIENCE_S):
            while "run" not in (status := (await self.call(node, "/v1/status"))[1]):
                await asyncio.sleep(0.02)
        return status["run"]

    async def wait_until_sealed(self, witness: Node) -> None:
        async with asyncio.timeout(PATIENCE_S):
            while "either may restart" not in str((await self.call(witness, "/v1/status"))[1]):
                await asyncio.sleep(0.1)

    async def wait_until_ready(self, nodes: list[Node], probe: str = "/readyz") -> None:
        deadline = time.monotonic() + PATIENCE_S
        for node in nodes:
            while (await self.call(node, probe))[0]["status"] != 200:
                self.cluster.note_crashes()
                await self.cluster.start([node])
                if time.monotonic() > deadline:
                    self.cluster.note(node, "stuck", status=(await self.call(node, "/v1/status"))[1])
                    raise TimeoutError(f"{node.name} did not become ready")
                await asyncio.sleep(0.02)
        self.recorder.add("ready", nodes=[node.name for node in nodes], t=time.monotonic())
