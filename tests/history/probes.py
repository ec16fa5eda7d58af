"""Experiments that are made between and during faults: floods, sprays, and stopping the load to compare replicas."""

import asyncio
import contextlib
import hashlib
import time
from collections.abc import AsyncIterator, Awaitable
from dataclasses import dataclass

from clients import Clients
from cluster import Node
from deadlines import SAY_SO_S, agreed, recovered
from record import CROWD_KEY, FIRST_FLOOD_KEY, Event, shard_of, twin_of
from traffic import COUNTED_KEYS, Traffic, datagrams_per_slot, packets_per_datagram

GIVE_UP_S = 20
DRAIN_S = 60
FLOOD_STEP = 5  # So that one flood after another lies in another shard.


@dataclass
class Spray:
    """The datagrams of one spray, by the sender's count and the kernel's."""

    drops_before: int
    sent: list[tuple[float, int]] | None = None
    dropped: int = 0


class Probes:
    def __init__(self, clients: Clients, spray_rate: float) -> None:
        self.clients = clients
        self.cluster = clients.cluster
        self.traffic, self.sprayer = (Traffic(len(self.cluster.replicas)) for _ in range(2))
        self.spray_rate = spray_rate
        self.next_flood_key = FIRST_FLOOD_KEY
        self.flooded: list[int] = []

    async def flood(
        self,
        during: str,
        replicas: list[Node],
        share: float = 2,
        slots: int = 100,
        fault: Awaitable[object] | None = None,
        timed: bool = True,
        avoid_shard: int | None = None,
    ) -> None:
        """Floods a new key evenly through `replicas`, and asks each for its alerts. `fault` strikes as it begins.

        One that is not `timed` must still be flagged, but may take longer than 50 ms.
        """
        while shard_of(self.next_flood_key, self.cluster.shards) == avoid_shard:
            self.next_flood_key += 1
        key = self.next_flood_key
        self.next_flood_key += FLOOD_STEP
        self.flooded.append(key)
        earlier = range(FIRST_FLOOD_KEY, key)
        ids = [node.id for node in replicas]
        before = await asyncio.to_thread(self.cluster.run_queue_seconds)
        sending = asyncio.create_task(self.traffic.ask("flood", key, share, slots, ids))
        await asyncio.gather(asyncio.sleep(0.05), fault or asyncio.sleep(0))
        early = await asyncio.gather(*(self.clients.read_alerts(node, earlier) for node in replicas[:3]))
        times = await sending
        waits = await asyncio.to_thread(self.cluster.waits_since, before)
        await asyncio.sleep(0.3)
        late = await asyncio.gather(*(self.clients.read_alerts(node, earlier) for node in replicas))
        packets = slots * datagrams_per_slot(len(self.cluster.replicas)) * packets_per_datagram(share)
        self.cluster.recorder.add(
            "flood",
            key=key,
            during=during,
            share=share,
            timed=timed,
            slots=times,
            packets=packets,
            waits=waits,
            early=early,
            late=late,
        )

    async def expect_warning(self, during: str, nodes: list[Node]) -> None:
        """Call once detection is broken at these nodes. Asks some of them when they have had their time to say so."""
        began = time.monotonic()
        before = await asyncio.to_thread(self.cluster.run_queue_seconds)
        await asyncio.sleep(began + SAY_SO_S - time.monotonic())
        answers = await asyncio.gather(*map(self.clients.read_detection, nodes[:: -(-len(nodes) // 8)]))
        waits = await asyncio.to_thread(self.cluster.waits_since, before)
        self.cluster.recorder.add("warning", during=during, t=began, answers=answers, waits=waits)

    async def expect_fresh(self, during: str, key: int) -> None:
        """Reads a key from one replica after another, for up to 2 s, until an answer is fresh."""
        began, fresh = time.monotonic(), False
        while not fresh and time.monotonic() < began + SAY_SO_S:
            answer = await self.clients.read_once(self.clients.random.choice(self.cluster.replicas), [key])
            fresh = bool(answer and answer["fresh"])
        self.cluster.recorder.add("other_shard", during=during, t=began, key=key, fresh=fresh)

    async def await_recovery(self, during: str) -> None:
        """Asks each replica until it says that all is normal, and that its alerts have ended."""
        began = time.monotonic()

        async def ask(node: Node) -> Event:
            while not recovered(answer := await self.clients.read_detection(node)) and answer["t0"] < began + GIVE_UP_S:
                await asyncio.sleep(0.2)
            return answer

        answers = await asyncio.gather(*map(ask, self.cluster.replicas))
        self.cluster.recorder.add("recovery", during=during, t=began, answers=answers)

    async def count_spray(self, polls: list[Event]) -> None:
        replica = self.clients.random.choice(self.cluster.replicas)
        if answer := await self.clients.read_once(replica, COUNTED_KEYS):
            polls.append({**answer, "totals": None, "count": sum(packets for _, _, packets in answer["totals"])})
        await asyncio.sleep(0.1)

    async def end_spray(self, spray: Spray) -> None:
        if spray.sent is None:
            spray.sent = await self.sprayer.ask("end_spray")
            spray.dropped = self.cluster.sflow_drops() - spray.drops_before

    @contextlib.asynccontextmanager
    async def spray(self, during: str) -> AsyncIterator[Spray]:
        """Sprays until the block ends, and then waits until all of it has been counted. The block kills no replica."""
        polls: list[Event] = []
        while not polls:
            await self.count_spray(polls)

        async def count_forever() -> None:
            while True:
                await self.count_spray(polls)

        spray = Spray(self.cluster.sflow_drops())
        await self.sprayer.ask("begin_spray", self.spray_rate)
        counting = asyncio.create_task(count_forever())
        try:
            yield spray
            await self.end_spray(spray)
            assert spray.sent
            ended, owed = time.monotonic(), polls[0]["count"] + spray.sent[-1][1] - spray.dropped
            while (polls[-1]["count"] < owed or polls[-1]["holding"]) and time.monotonic() < ended + DRAIN_S:
                await asyncio.sleep(0.05)
        finally:
            counting.cancel()
        self.cluster.recorder.add("spray", during=during, t=ended, sent=spray.sent, dropped=spray.dropped, polls=polls)

    async def settle(self, during: str, replicas: list[Node]) -> None:
        """Stops all load, waits 1 s, and reads the keys in use from every replica's own memory until they agree."""
        clients = self.clients
        clients.publishing = False
        await self.traffic.ask("set_crowd", False)
        stopped = time.monotonic()
        before = await asyncio.to_thread(self.cluster.run_queue_seconds)
        saved = clients.saved.copy()
        ledgers = [key for each in clients.used for key in each]
        twins = [twin_of(each[-1]) for each in clients.used if each]
        keys = [*range(CROWD_KEY + 1), *COUNTED_KEYS[::4], *self.flooded, *ledgers, *twins]
        await asyncio.sleep(stopped + 1 - time.monotonic())
        waits = await asyncio.to_thread(self.cluster.waits_since, before)
        rounds = []
        while True:
            asked = time.monotonic()
            answers = await asyncio.gather(*(clients.read_all(node, keys) for node in replicas))
            digests = [totals and hashlib.sha256(repr(totals).encode()).hexdigest()[:12] for totals in answers]
            behind = any(packets < saved[key] for key, _, packets in answers[0] or [])
            rounds.append({"t": asked, "digests": digests, "behind": behind})
            if agreed(rounds[-1]) or asked > stopped + GIVE_UP_S:
                break
            await asyncio.sleep(0.2)
        ids = [node.id for node in replicas]
        self.cluster.recorder.add(
            "settle", during=during, t=stopped, replicas=ids, rounds=rounds, totals=answers[0], waits=waits
        )
        await asyncio.gather(*(clients.read_alerts(n, range(FIRST_FLOOD_KEY, self.next_flood_key)) for n in replicas))

    async def resume(self) -> None:
        self.clients.publishing = True
        await self.traffic.ask("set_crowd", True)
