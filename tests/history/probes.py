"""Experiments that are made between and during faults: floods, sprays, and stopping the load to compare replicas."""

import asyncio
import contextlib
import hashlib
import itertools
import math
import time
from collections.abc import AsyncIterator, Awaitable
from dataclasses import dataclass
from typing import Any

from clients import Clients
from cluster import Node
from deadlines import (
    DETECT_S,
    END_S,
    SAY_SO_S,
    TOO_LATE_S,
    agreed,
    at_full_strength,
    calls_sure,
    flagged_at,
    recovered,
    sure_pps,
)
from record import CROWD_KEY, FIRST_FLOOD_KEY, Event, shard_of, twin_of
from traffic import COUNTED_KEYS, SLOT_S, Scheduling, Sender, Worker, limit_pps

GIVE_UP_S = 20
DRAIN_S = 60
MOST_SHARE = 20  # Of the limit, that the sender can keep up.
ASKED = 8  # Replicas that are asked about their detection.
FLOOD_STEP = 5  # So that one flood after another lies in another shard.


@dataclass
class Spray:
    """The datagrams of one spray, by the sender's count and the kernel's."""

    drops_before: int
    sent: list[tuple[float, int]] | None = None
    dropped: int = 0


def some(nodes: list[Node]) -> list[Node]:
    return nodes[:: -(-len(nodes) // ASKED)]


class Probes:
    def __init__(self, clients: Clients, spray_rate: float) -> None:
        self.clients = clients
        self.cluster = clients.cluster
        self.traffic, self.sprayer = (Worker(Sender, len(self.cluster.replicas), n << 16) for n in (1, 2))
        self.scheduling = Worker(Scheduling)
        self.spray_rate = spray_rate
        self.next_flood_key = FIRST_FLOOD_KEY
        self.flooded: list[int] = []

    async def send(
        self,
        ingresses: list[Node],
        shares: dict[int, float],
        slots: int,
        sampling: int = 1,
        avoid_shard: int | None = None,
        period_s: float = 0,
        key: int = 0,
    ) -> asyncio.Task[Event]:
        """Begins traffic to some hosts of `key` or of a new key: at once, or with the next period of the clock."""
        while shard_of(self.next_flood_key, self.cluster.shards) == avoid_shard:
            self.next_flood_key += 1
        key = key or self.next_flood_key
        self.next_flood_key += FLOOD_STEP
        self.flooded.append(key)
        await self.scheduling.ask("watch", self.cluster.pids())
        drops = self.cluster.input_drops(ingresses)
        if period_s:
            await asyncio.sleep(period_s - time.monotonic() % period_s + 0.005)

        async def send() -> Event:
            sent, waits = await asyncio.gather(
                self.traffic.ask("flood", key, shares, slots, [node.id for node in ingresses], sampling),
                self.scheduling.ask("waits_at", time.monotonic() + slots * SLOT_S + DETECT_S),
            )
            dropped = max(0, self.cluster.input_drops(ingresses) - drops)
            event = {"key": key, "sampling": sampling, "waits": waits, "dropped": dropped, **sent}
            self.cluster.recorder.add("traffic", **event, hosts=list(shares.items()))
            return event

        return asyncio.create_task(send())

    async def flood(
        self,
        during: str,
        replicas: list[Node],
        share: float = 2,
        slots: int = 100,
        fault: Awaitable[object] | None = None,
        timed: bool = True,
        ingresses: list[Node] | None = None,
        owed: bool = True,
        **options: Any,
    ) -> None:
        """Floods a new key evenly through `replicas`, and asks each for its alerts. `fault` strikes as it begins.

        One that is not `timed` must still be flagged, but may take longer than 50 ms. One that is not `owed` may be
        missed if the replica says so. The options are those of `send`.
        """
        sending = await self.send(ingresses or replicas, {1: share}, slots, **options)
        key = self.flooded[-1]
        await asyncio.gather(asyncio.sleep(0.05), fault or asyncio.sleep(0))
        early = await asyncio.gather(*(self.clients.read_alerts(node, key) for node in replicas[:3]))
        sent = await sending
        began, pps = sent["slots"][0], share * limit_pps(len(self.cluster.replicas))
        await asyncio.sleep(0.25)
        late = await self.ask_for_flags(replicas, key)
        delays = {node: flagged_at(answer, key) - began for node, answer in zip(replicas, late)}
        slow = [node for node in replicas if delays[node] == math.inf or (timed and delays[node] > DETECT_S)]
        said = await asyncio.gather(
            *(self.await_warning(node, began, pps if delays[node] == math.inf else 0) for node in slow)
        )
        if math.inf in delays.values():  # It may only have been late.
            await asyncio.sleep(sent["slots"][-1] + TOO_LATE_S - time.monotonic())
            late = await self.ask_for_flags(replicas, key)
        self.cluster.recorder.add(
            "flood",
            **sent,
            during=during,
            share=share,
            pps=pps,
            timed=timed,
            owed=owed,
            early=early,
            late=late,
            said=said,
        )

    async def ask_for_flags(self, replicas: list[Node], key: int) -> list[Event]:
        return await asyncio.gather(*(self.clients.read_alerts(node, key) for node in replicas))

    async def await_warning(self, node: Node, since: float, pps: float) -> Event:
        """Gives the first answer that does not call this rate sure, or else the last that names a weakness, if any."""
        answers = [await self.clients.read_detection(node)]
        while calls_sure(answers[-1], pps) and answers[-1]["t0"] < since + SAY_SO_S:
            await asyncio.sleep(0.1)
            answers.append(await self.clients.read_detection(node))
        return next(itertools.filterfalse(at_full_strength, reversed(answers)), answers[-1])

    async def waits_until(self, t: float) -> Any:
        await self.scheduling.ask("watch", self.cluster.pids())
        return await self.scheduling.ask("waits_at", t)

    async def expect_warning(self, during: str, nodes: list[Node]) -> None:
        """Call once detection is broken at these nodes. Asks some of them when they have had their time to say so."""
        began = time.monotonic()
        asking = asyncio.gather(*(self.detection_at(node, began + SAY_SO_S) for node in some(nodes)))
        waits = await self.waits_until(began + SAY_SO_S)
        printed = await self.clients.run_status(nodes[0])
        self.cluster.recorder.add("warning", during=during, t=began, answers=await asking, waits=waits, printed=printed)

    async def detection_at(self, node: Node, t: float) -> Event:
        await asyncio.sleep(t - time.monotonic())
        return await self.clients.read_detection(node)

    async def flood_at_sure_rate(self, during: str, slots: int = 30, **options: Any) -> None:
        """Call 2 s into a steady fault. Takes some replicas at their word, with the least flood that all call sure."""
        nodes = some(self.cluster.replicas)
        answers = await asyncio.gather(*map(self.clients.read_detection, nodes))
        shares = [sure_pps(answer) / limit_pps(len(self.cluster.replicas)) for answer in answers]
        self.cluster.recorder.add("claim", during=during, answers=answers)
        if sure := {node: share for node, share in zip(nodes, shares) if share <= MOST_SHARE}:
            options = {"timed": all(map(at_full_strength, answers)), "ingresses": self.cluster.replicas, **options}
            await self.flood(f"{during}, at the sure rate", list(sure), round(max(sure.values()), 3), slots, **options)

    async def expect_no_alerts(self, during: str, nodes: list[Node]) -> None:
        """Call after a flood, while the fault lasts."""
        began = time.monotonic()

        async def ask(node: Node) -> Event:
            while True:
                facts, answer = await self.clients.call(node, "/v1/alerts?count=1")
                if answer.get("active") == 0 or facts["t0"] > began + END_S:
                    return {**facts, "active": answer.get("active")}
                await asyncio.sleep(0.1)

        answers = await asyncio.gather(*map(ask, some(nodes)))
        self.cluster.recorder.add("ending", during=during, t=began, answers=answers)

    async def expect_fresh(self, during: str, key: int) -> None:
        """Reads a key from one replica after another, for up to 2 s, until an answer is fresh."""
        began, fresh = time.monotonic(), False
        while not fresh and time.monotonic() < began + SAY_SO_S:
            answer = await self.clients.read_once(self.clients.random.choice(self.cluster.replicas), [key])
            fresh = bool(answer and answer["fresh"])
        self.cluster.recorder.add("other_shard", during=during, t=began, key=key, fresh=fresh)

    async def await_recovery(self, during: str, has_crowd: bool = True) -> None:
        """Asks each replica until it says that all is normal, and that its alerts have ended.

        Under these rules that vouches only for twice the limit, so the weakest flood of P8 is then tried.
        """
        began = time.monotonic()

        async def ask(node: Node) -> Event:
            while not recovered(answer := await self.clients.read_detection(node)) and answer["t0"] < began + GIVE_UP_S:
                await asyncio.sleep(0.2)
            return answer

        await self.scheduling.ask("watch", self.cluster.pids())
        answers = await asyncio.gather(*map(ask, self.cluster.replicas))
        waits = await self.scheduling.ask("waits_at", time.monotonic())
        self.cluster.recorder.add("recovery", during=during, t=began, answers=answers, waits=waits)
        if has_crowd:  # Or its first samples would reach back over the silence.
            await self.flood(f"{during}, once all is normal", self.cluster.replicas, 1.15, 30)

    async def count_spray(self, polls: list[Event]) -> None:
        replica = self.clients.random.choice(self.cluster.replicas)
        if answer := await self.clients.read_once(replica, COUNTED_KEYS):
            polls.append({**answer, "totals": None, "count": sum(packets for _, _, packets in answer["totals"])})
        await asyncio.sleep(0.1)

    async def end_spray(self, spray: Spray) -> None:
        if spray.sent is None:
            spray.sent = await self.sprayer.ask("end_spray")
            spray.dropped = self.cluster.input_drops(self.cluster.replicas) - spray.drops_before

    @contextlib.asynccontextmanager
    async def spray(self, during: str) -> AsyncIterator[Spray]:
        """Sprays until the block ends, and then waits until all of it has been counted. The block kills no replica."""
        polls: list[Event] = []
        while not polls:
            await self.count_spray(polls)

        async def count_forever() -> None:
            while True:
                await self.count_spray(polls)

        spray = Spray(self.cluster.input_drops(self.cluster.replicas))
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
        saved = clients.saved.copy()
        ledgers = [key for each in clients.used for key in each]
        twins = [twin_of(each[-1]) for each in clients.used if each]
        keys = [*range(CROWD_KEY + 1), *COUNTED_KEYS[::4], *self.flooded, *ledgers, *twins]
        waiting = asyncio.create_task(self.waits_until(stopped + 1))
        await asyncio.sleep(stopped + 1 - time.monotonic())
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
            "settle", during=during, t=stopped, replicas=ids, rounds=rounds, totals=answers[0], waits=await waiting
        )
        await asyncio.gather(*map(clients.read_alerts, replicas))

    async def resume(self) -> None:
        self.clients.publishing = True
        await self.traffic.ask("set_crowd", True)
