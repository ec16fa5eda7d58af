"""Experiments that are made between and during faults: floods, and stopping the load to compare all replicas."""

import asyncio
import hashlib
import time
from collections.abc import Awaitable

from clients import Clients
from cluster import Node
from record import FIRST_FLOOD_KEY
from traffic import SAMPLING_AT_LIMIT, Traffic, samples_per_slot

GIVE_UP_S = 20


class Probes:
    def __init__(self, clients: Clients, traffic: Traffic) -> None:
        self.clients = clients
        self.cluster = clients.cluster
        self.traffic = traffic
        self.next_flood_key = FIRST_FLOOD_KEY

    async def flood(
        self,
        during: str,
        replicas: list[Node],
        share: float = 2,
        slots: int = 100,
        fault: Awaitable[object] | None = None,
        timed: bool = True,
    ) -> None:
        """Floods a new key evenly through `replicas`, and asks each for its alerts. `fault` strikes as it begins.

        One that is not `timed` must still be flagged, but may take longer than 50 ms.
        """
        key = self.next_flood_key
        self.next_flood_key += 1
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
        packets = slots * samples_per_slot(len(self.cluster.replicas)) * round(share * SAMPLING_AT_LIMIT)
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

    async def watch_crowd(self, crowd: list[Node], seconds: float) -> None:
        """Marks a span in which the crowd's leaf is away, and notes how many its replicas then serve in its place."""
        began = time.monotonic()
        await asyncio.sleep(seconds)
        answers = await asyncio.gather(*(self.clients.call(node, "/v1/status") for node in crowd[:3]))
        served = sum(status.get("metrics", {}).get("subscribers", 0) for _, status in answers)
        ids = [node.id for node in crowd]
        self.cluster.recorder.add("crowd", t0=began, t1=time.monotonic(), replicas=ids, served=served)

    async def settle(self, during: str, replicas: list[Node]) -> None:
        """Stops all load, waits 1 s, and reads every key in use from every replica until they agree."""
        clients = self.clients
        clients.publishing = False
        await self.traffic.ask("set_crowd", False)
        stopped = time.monotonic()
        before = await asyncio.to_thread(self.cluster.run_queue_seconds)
        keys = [*range(self.next_flood_key), *(key for ledgers in clients.used for key in ledgers)]
        await asyncio.sleep(stopped + 1 - time.monotonic())
        waits = await asyncio.to_thread(self.cluster.waits_since, before)
        rounds = []
        while True:
            asked = time.monotonic()
            answers = await asyncio.gather(*(clients.read_all(node, keys) for node in replicas))
            digests = [totals and hashlib.sha256(repr(totals).encode()).hexdigest()[:12] for totals in answers]
            rounds.append({"t": asked, "digests": digests})
            if (digests[0] and len(set(digests)) == 1) or asked > stopped + GIVE_UP_S:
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
