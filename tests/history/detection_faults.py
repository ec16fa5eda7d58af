"""The faults that try to blind the detector, to fool it, or to get the wrong address banned."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable

from cluster import Node
from deadlines import SAY_SO_S, TOO_LATE_S
from faults import Faults
from record import ALLOWED_KEY, CONFIRM_S, LINGER_S, host_of
from strikes import DISKS

STOPPED_S, PERIOD_S = 0.16, 0.26
BRIEF_STOPS = ((0.02, 0.05), (0.04, 0.1), (0.08, 0.9), (0.16, 1.5))
OUTAGE_S = 12
OVERLOAD_S = 24
VICTIM = 1


class DetectionFaults(Faults):
    def catalogue(self) -> dict[str, Callable[[], Awaitable[None]]]:
        faults = (
            self.witnesses_dead,
            self.witnesses_deaf,
            self.witnesses_stalled,
            self.aggregators_restarted_unsaved,
            self.switches_restarted_unsaved,
            self.one_of_each_left,
            self.every_leaf_down,
            self.long_outages,
            self.replica_deaf,
            self.deaf_through_restart,
            self.old_flood,
            self.replicas_rationed,
            self.path_rationed,
            self.ingresses_rationed,
            self.brief_stops,
            self.single_stops,
            self.steady_loss,
            self.queued_uplinks,
            self.sampled,
            self.wandering_crowd,
            self.backlogs,
            self.attacks,
            self.attack_under_faults,
            self.long_overload,
        )
        return super().catalogue() | {fault.__name__: fault for fault in faults}

    async def flood_throughout(self, fault: Awaitable[object], replicas: list[Node]) -> None:
        """Floods pass every ingress as the fault strikes, and when it has lasted. Their alerts must end meanwhile."""
        probes, everyone = self.probes, self.cluster.replicas
        await probes.flood(f"{self.name}, as it begins", replicas, fault=fault, ingresses=everyone)
        await asyncio.sleep(1)
        for share, slots in ((1.15, 30), (2, 100)):
            await probes.flood(self.name, replicas, share, slots, ingresses=everyone)
        await probes.expect_no_alerts(self.name, replicas)

    async def witnesses_dead(self) -> None:
        await self.flood_throughout(self.kill(self.cluster.witnesses), self.cluster.replicas)

    async def witnesses_deaf(self) -> None:
        await self.flood_throughout(self.cluster.cut(self.cluster.nodes, self.cluster.witnesses), self.cluster.replicas)

    async def witnesses_stalled(self) -> None:
        await self.flood_throughout(self.cluster.pause(self.cluster.witnesses), self.cluster.replicas)

    async def aggregators_restarted_unsaved(self) -> None:
        """Each shard has one witness left, which is enough for a node to start, and too few to catch up from."""
        cluster = self.cluster
        if cluster.aggregators and not self.survivors:
            left = self.one_witness_of_each_shard()
            await self.kill([node for node in cluster.witnesses if node not in left])
            await self.kill(cluster.aggregators, self.random.choice(DISKS))
            await cluster.start(cluster.aggregators)
            await asyncio.gather(*map(self.clients.life_of, cluster.aggregators))
            await asyncio.sleep(1)
            await self.probes.flood(self.name, cluster.replicas)
            await self.probes.expect_no_alerts(self.name, cluster.replicas)

    async def switches_restarted_unsaved(self) -> None:
        await self.kill(self.cluster.witnesses)
        for nodes in filter(None, (self.cluster.switches, self.cluster.leaves)):
            await self.kill(nodes)
            await self.hold(1)
            # With no witnesses they take no token, so they are never ready. They must pass signals on all the same.
            await self.flood_after_outage(nodes, "/healthz")

    async def one_of_each_left(self) -> None:
        """One switch, one leaf, one aggregator, and no witness."""
        cluster = self.cluster
        doomed = [*cluster.witnesses]
        for nodes in (cluster.switches, cluster.leaves, cluster.aggregators):
            doomed += self.any_order(nodes)[1:]
        await self.flood_throughout(self.kill(doomed), cluster.replicas)

    async def every_leaf_down(self) -> None:
        """Detection needs only a switch."""
        if self.cluster.leaves:
            await self.flood_throughout(self.take_down(self.cluster.leaves), self.cluster.replicas)

    async def long_outages(self) -> None:
        """Long enough for every subscription to lapse, and for every retry to back off."""
        cluster = self.cluster
        for nodes in filter(None, (cluster.switches, cluster.aggregators, self.some_replicas())):
            await self.take_down(nodes, how="cut off" if nodes[0].role == "replica" else "")
            await asyncio.sleep(OUTAGE_S + self.random.random())
            await self.flood_after_outage(nodes)
            await self.hold(1)

    async def deaf_through_restart(self) -> None:
        """The deaf ones never hear of the switches' new runs. The flood enters through them alone."""
        cluster, deaf = self.cluster, self.some_replicas()
        others = [node for node in cluster.replicas if node not in deaf]
        await cluster.cut(cluster.nodes, deaf)
        for switch in cluster.switches:
            await self.kill([switch])
            await cluster.start([switch])
            await asyncio.sleep(1)
            await self.probes.flood(f"{self.name}, of {switch.name}", others, ingresses=deaf)
        await self.probes.expect_no_alerts(self.name, others)

    async def replica_deaf(self) -> None:
        """Some can send but not hear. Their traffic still counts towards a flood, and they say that they are blind."""
        cluster, deaf = self.cluster, self.some_replicas()
        others = [node for node in cluster.replicas if node not in deaf]
        await self.flood_throughout(cluster.cut(cluster.nodes, deaf), others)
        await self.probes.expect_warning(self.name, deaf)

    async def old_flood(self) -> None:
        """A flood waits for over a second in the sockets of each hop in turn."""
        cluster = self.cluster
        for nodes in (cluster.replicas, cluster.switches, cluster.leaves, cluster.aggregators, self.some_replicas()):
            if nodes:
                await cluster.pause(nodes)
                await (await self.probes.send(cluster.replicas, {1: 4}, 100))
                await asyncio.sleep(TOO_LATE_S + 0.05)
                await cluster.start(nodes)
                await asyncio.sleep(0.5)
        await asyncio.gather(*map(self.clients.read_alerts, cluster.replicas))

    async def ration(self, nodes: list[Node]) -> None:
        """The replicas must say so, and whatever they then call sure must be flagged, though it falls in a stop."""
        with self.cluster.rationed(nodes, STOPPED_S, PERIOD_S):
            await asyncio.sleep(PERIOD_S - time.monotonic() % PERIOD_S)
            await self.probes.expect_warning(f"{self.name}, {nodes[0].role}", self.cluster.replicas)
            await self.probes.flood_at_sure_rate(f"{self.name}, {nodes[0].role}", 60, period_s=PERIOD_S)
        await self.probes.await_recovery(self.name)

    async def replicas_rationed(self) -> None:
        await self.ration(self.cluster.replicas)

    async def path_rationed(self) -> None:
        for nodes in filter(None, (self.cluster.switches, self.cluster.aggregators)):
            await self.ration(nodes)

    async def ingresses_rationed(self) -> None:
        """Only those that carry the flood. The sFlow socket of a single one could not hold it through a stop."""
        ingresses = self.cluster.replicas[::8]
        with self.cluster.rationed(ingresses, STOPPED_S, PERIOD_S):
            await asyncio.sleep(PERIOD_S - time.monotonic() % PERIOD_S)
            await self.probes.expect_warning(self.name, self.cluster.replicas)
            await self.probes.flood_at_sure_rate(self.name, 60, period_s=PERIOD_S, ingresses=ingresses)
        await self.probes.await_recovery(self.name)

    async def brief_stops(self) -> None:
        """Stops that are shorter or rarer may be reported or not. Either way, what the replicas say must be true."""
        cluster = self.cluster
        path = filter(None, (cluster.switches, cluster.leaves, cluster.aggregators))
        trials = [(nodes, self.random.choice(BRIEF_STOPS)) for nodes in path]
        for nodes, (stopped_s, period_s) in trials + [(cluster.replicas, stops) for stops in BRIEF_STOPS]:
            during = f"{self.name}, {nodes[0].role}, {stopped_s} s in {period_s}"
            with cluster.rationed(nodes, stopped_s, period_s):
                await asyncio.sleep(SAY_SO_S + period_s)
                await asyncio.sleep((period_s * 0.85 - time.monotonic()) % period_s)  # The next stop is nearly due.
                await self.probes.flood_at_sure_rate(during, period_s=period_s)
        await self.probes.await_recovery(self.name)

    async def single_stops(self) -> None:
        """A flood passes as one hop stops for about as long as signals count. It is flagged, or no rate is sure."""
        cluster, probes = self.cluster, self.probes
        await probes.traffic.ask("set_crowd", False)
        for nodes in filter(None, (cluster.replicas, cluster.switches, cluster.aggregators, cluster.nodes)):
            for stopped_s in (0.45, 0.62, 0.8):
                await cluster.pause(nodes)
                during, ended = f"{self.name}, {len(nodes)} from {nodes[0].name}, {stopped_s} s", self.wake(
                    nodes, stopped_s
                )
                await probes.flood(during, cluster.replicas, 1.15, 30, ended, timed=False, owed=False)
                await probes.await_recovery(during, has_crowd=False)
        await probes.resume()

    async def wake(self, nodes: list[Node], after_s: float) -> None:
        await asyncio.sleep(after_s)
        await self.cluster.start(nodes)

    async def steady_loss(self) -> None:
        cluster = self.cluster
        for percent in (2, 15, 40):
            during = f"{self.name}, {percent}%"
            await cluster.cut(cluster.nodes, cluster.nodes, f"numgen random mod 100 < {percent}")
            await asyncio.sleep(SAY_SO_S)
            await self.probes.flood_at_sure_rate(during)
            if percent <= 15:
                await self.probes.flood(during, cluster.replicas, timed=False)
                await self.probes.expect_no_alerts(during, cluster.replicas)
            await cluster.heal()
        await self.probes.await_recovery(self.name)

    async def queued_uplinks(self) -> None:
        """A spray fills a queue of 150 ms on the way out of every replica."""
        for bytes_per_s in (600_000, 100_000):
            # The kernel drops sFlow too while the queues are changed, so the spray begins after and ends before.
            with contextlib.ExitStack() as links:
                links.enter_context(self.cluster.queued(self.cluster.replicas, bytes_per_s, 0.15))
                async with self.probes.spray(self.name) as spray:
                    await asyncio.sleep(SAY_SO_S + 0.5)
                    await self.probes.flood_at_sure_rate(f"{self.name}, {bytes_per_s} bytes a second")
                    await self.probes.end_spray(spray)
                    links.close()
        await self.probes.await_recovery(self.name)

    async def sampled(self) -> None:
        """The crowd and the floods are sampled at random. Twice the limit takes about 100 samples to prove."""
        probes, replicas = self.probes, self.cluster.replicas
        for sampling in (100, 1000):
            during = f"{self.name}, 1 in {sampling}"
            await probes.traffic.ask("set_crowd", True, sampling)
            await (probes.expect_warning(during, replicas) if sampling == 1000 else asyncio.sleep(SAY_SO_S))
            await probes.flood_at_sure_rate(during, sampling=sampling)
            await probes.flood(during, replicas, 2, sampling, timed=False, sampling=sampling)
        await self.attack({VICTIM: 10, 2: 0.9}, 500, sampling=1000)
        await probes.resume()
        await probes.await_recovery(self.name)

    async def wandering_crowd(self) -> None:
        for turn_slots in (3, 11, 37, 160):
            await self.probes.traffic.ask("wander", 1000, turn_slots, range(0), 1)
        await asyncio.gather(*map(self.clients.read_alerts, self.cluster.replicas))

    async def backlogs(self) -> None:
        """A queue forms between the exporters and their ingresses, and drains at two to ten times the usual rate."""
        for turn_slots, held_slots, speed in ((9999, 25, 10), (9999, 300, 2), (1, 120, 4), (53, 500, 10), (1, 1200, 5)):
            await self.probes.traffic.ask("wander", held_slots + 900, turn_slots, range(300, 300 + held_slots), speed)
        await asyncio.gather(*map(self.clients.read_alerts, self.cluster.replicas))

    async def attack(
        self, shares: dict[int, float], slots: int, fault: Awaitable[object] | None = None, sampling: int = 1
    ) -> None:
        sending = await self.probes.send(self.cluster.replicas, shares, slots, sampling)
        sent, _ = await asyncio.gather(sending, fault or asyncio.sleep(0))
        self.cluster.recorder.add("attack", during=self.name, victim=host_of(sent["key"], VICTIM))

    async def attacks(self) -> None:
        """A victim beside a busy neighbour, an allowed one, a flood that is spread out, and a burst just too small."""
        await self.attack({VICTIM: 3, 2: 0.9}, 1200)
        await (await self.probes.send(self.cluster.replicas, {VICTIM: 4}, 600, key=ALLOWED_KEY))
        await self.attack(dict.fromkeys(range(1, 6), 0.9), 1500)
        await self.attack({VICTIM: 6}, 150)
        await asyncio.sleep(CONFIRM_S + LINGER_S)

    async def attack_under_faults(self) -> None:
        """The first actor or every witness goes down, or some ingresses stand still and then read a backlog."""
        cluster = self.cluster

        async def doze(nodes: list[Node]) -> None:
            await cluster.pause(nodes)
            await asyncio.sleep(0.7)
            await cluster.start(nodes)

        for fault in (
            lambda: self.take_down(cluster.replicas[:1], self.random.choice(DISKS)),
            lambda: self.take_down(cluster.witnesses),
            lambda: doze(cluster.replicas[1:]),
        ):
            await self.attack({VICTIM: 4, 2: 0.9}, 2000, fault())
            await self.restore()
            await self.hold(1)

    async def long_overload(self) -> None:
        """Nothing or too little is saved for long enough that every buffer fills. Floods are flagged all the while."""
        cluster = self.cluster
        dead = self.random.random() < 0.5
        during = f"{self.name}, {'no witnesses' if dead else 'narrow links'}"
        async with self.probes.spray(during):
            await (self.kill if dead else self.police)(cluster.witnesses)
            began = time.monotonic()
            while time.monotonic() < began + OVERLOAD_S:
                await self.probes.flood(during, cluster.replicas, *self.random.choice(((2, 100), (1.15, 30))))
                await asyncio.sleep(1)
            cluster.recorder.add("overload", during=during, t0=began, t1=time.monotonic())
            await self.restore()
            await self.hold(3)
        await self.probes.await_recovery(during)
        await self.settle(during)
