"""The faults. Each stays within what the promises cover, and is undone before the next one."""

import asyncio
import signal
import time
from collections.abc import Awaitable, Callable

from cluster import ASKS_FOR_LIFE, Node
from deadlines import SAY_SO_S
from probes import Probes
from strikes import DISKS, WAYS_DOWN, Strikes


class Faults(Strikes):
    def __init__(self, probes: Probes, seed: int) -> None:
        super().__init__(probes.cluster, seed)
        self.probes = probes
        self.clients = probes.clients
        self.name = ""

    def catalogue(self) -> dict[str, Callable[[], Awaitable[None]]]:
        faults = (
            self.calm,
            self.switch_down,
            self.leaf_down,
            self.witness_down,
            self.aggregator_down,
            self.replicas_down,
            self.replica_cut_off,
            self.every_switch_down,
            self.two_witnesses_down,
            self.every_aggregator_down,
            self.aggregators_in_turn,
            self.servers_in_turn,
            self.servers_split,
            self.rollups_overtake_reads,
            self.everything_killed,
            self.saved_then_disks_lost,
            self.two_disks_lost,
            self.folders_emptied,
            self.witness_disks_in_turn,
            self.site_lost,
            self.replicas_restarted,
            self.replica_paused,
            self.replica_stutters,
            self.death_during_pause,
            self.partition,
            self.heavy_loss,
            self.link_lost,
            self.narrow_link,
            self.leaf_stutters,
            self.leaf_away,
            self.dead_run_turns_up,
            self.spray,
            self.spray_in_outage,
            self.spray_on_narrow_links,
            self.spray_and_clean_stop,
            self.mixture,
        )
        return {fault.__name__: fault for fault in faults}

    async def run(self, name: str) -> None:
        self.name = name
        began = time.monotonic()
        await self.catalogue()[name]()
        await self.restore()
        self.cluster.recorder.add("fault", name=name, t0=began, t1=time.monotonic())
        if self.random.random() < 0.4:
            await self.settle(f"after {name}")
        await self.hold(0.5)

    async def restore(self) -> None:
        await self.cluster.heal()
        await self.cluster.start(self.random.sample(self.cluster.nodes, len(self.cluster.nodes)))
        await self.clients.wait_until_ready(self.cluster.nodes)
        self.clients.watched = []

    async def settle(self, during: str) -> None:
        await self.probes.settle(during, self.cluster.replicas)
        await self.probes.resume()

    def some_replicas(self) -> list[Node]:
        replicas = self.cluster.replicas
        chosen = self.random.sample(replicas, self.random.randint(1, max(1, len(replicas) // 4)))
        self.clients.watched = chosen[:3]
        return chosen

    async def police(self, nodes: list[Node]) -> None:
        """The link to each carries only a part of a spray."""
        cluster = self.cluster
        rate = round(self.probes.spray_rate / cluster.shards / 1000) + 60 * len(cluster.replicas)
        for node in nodes:
            await cluster.cut(cluster.nodes, [node], f"limit rate over {rate} kbytes/second")

    async def flood_without(self, nodes: list[Node], disk: str = "kept") -> None:
        how = self.random.choice(WAYS_DOWN)
        others = [node for node in self.cluster.replicas if node not in nodes]
        await self.probes.flood(f"{self.name}, as it is {how}", others, fault=self.take_down(nodes, disk, how))
        await self.probes.flood(f"{self.name}, once it is {how}", others)
        await self.probes.expect_no_alerts(f"{self.name}, {how}", others)
        await self.hold(1)

    async def flood_after_outage(self, nodes: list[Node], probe: str = "/readyz") -> None:
        await self.cluster.heal()
        await self.cluster.start(nodes)
        await self.clients.wait_until_ready(nodes, probe)
        await asyncio.sleep(0.2)
        await self.probes.flood(f"{self.name}, 200 ms after {nodes[0].name} is back", self.cluster.replicas)

    async def flood_other_shards(self, shard: int) -> None:
        if self.cluster.shards > 1:
            await self.probes.flood(f"{self.name}, in another shard", self.cluster.replicas, avoid_shard=shard)
            await self.probes.expect_fresh(self.name, self.probes.flooded[-1])

    async def calm(self) -> None:
        await asyncio.sleep(0.5)
        for share, slots in ((2, 100), (1.15, 30), (1.15, 30)):
            await self.probes.flood("calm", self.cluster.replicas, share, slots)

    async def switch_down(self) -> None:
        await self.flood_without([self.cluster.switches[self.random.choice((0, 0, 1))]])

    async def leaf_down(self) -> None:
        if len(self.cluster.leaves) > 1:
            await self.flood_without([self.random.choice(self.cluster.leaves)])

    async def witness_down(self) -> None:
        await self.flood_without([self.random.choice(self.cluster.witnesses)], self.random.choice(DISKS))

    async def aggregator_down(self) -> None:
        aggregators = self.cluster.aggregators
        if len(aggregators) > 1:
            await self.flood_without([self.random.choice(aggregators[:1] + aggregators)], self.random.choice(DISKS))

    async def replica_cut_off(self) -> None:
        """It sees nothing, and the others do not see its traffic. All must say so."""
        replica = self.some_replicas()[0]
        await self.isolate([replica])
        await self.probes.expect_warning(self.name, [replica, *(n for n in self.cluster.replicas if n is not replica)])

    async def replicas_down(self) -> None:
        await self.flood_without(self.some_replicas(), self.random.choice(DISKS))

    async def every_switch_down(self) -> None:
        """Some replicas miss updates just before, so that they have to get them with no switch."""
        await self.cluster.cut(self.cluster.nodes, self.some_replicas())
        await self.hold(0.3)
        await self.kill(self.cluster.switches)
        await self.cluster.heal()
        await self.probes.expect_warning(self.name, self.cluster.replicas)
        await self.settle(self.name)
        await self.flood_after_outage(self.cluster.switches)

    async def two_witnesses_down(self) -> None:
        shard = self.some_shard()
        first, second, _ = self.shuffled(self.cluster.witnesses, shard)
        await self.take_down([first], self.random.choice(DISKS))
        await self.hold(0.5)
        await self.take_down([second])
        await asyncio.sleep(SAY_SO_S)
        await self.probes.flood(self.name, self.cluster.replicas)
        await self.flood_other_shards(shard)
        if self.random.random() < 0.5:
            await self.kill(self.some_replicas(), self.random.choice(DISKS))
        else:
            await self.flood_after_outage([first, second])

    async def every_aggregator_down(self) -> None:
        if aggregators := self.any_order(self.cluster.aggregators):
            self.some_replicas()
            await self.take_down(aggregators, self.random.choice(DISKS))
            await self.probes.expect_warning(self.name, self.cluster.replicas)
            await self.flood_after_outage(aggregators)

    async def aggregators_in_turn(self) -> None:
        """Each goes down as soon as the one before has been started again, so the rates keep changing hands."""
        self.some_replicas()
        for aggregator in self.any_order(self.cluster.aggregators) * 2:
            await self.take_down([aggregator], self.random.choice(DISKS))
            await self.hold(0.8)
            await self.cluster.heal()
            await self.cluster.start([aggregator])

    async def servers_in_turn(self) -> None:
        """Each witness goes down as soon as the one before is ready again, so reads and rollups keep changing hands."""
        self.some_replicas()
        for witness in self.shuffled(self.cluster.witnesses) * 2:
            await self.take_down([witness], self.random.choice(DISKS))
            await self.hold(0.8)
            await self.cluster.heal()
            await self.cluster.start([witness])
            await self.clients.wait_until_ready([witness])

    async def servers_split(self) -> None:
        """One witness falls behind, and then some replicas can reach only that one."""
        cluster = self.cluster
        if cluster.aggregators:
            laggard, *others = self.shuffled(cluster.witnesses)
            replicas = self.some_replicas()
            await cluster.cut([node for node in cluster.nodes if node not in replicas], [laggard])
            await self.hold(1)
            await cluster.cut(others, replicas)
            await self.hold(1.5)
            await cluster.cut([*cluster.switches, *cluster.leaves], replicas)
            await self.hold(1.5)

    async def rollups_overtake_reads(self) -> None:
        """Some replicas can ask only one witness, which then stands still while the others' rollups go on."""
        cluster = self.cluster
        if cluster.aggregators:
            laggard, *others = self.shuffled(cluster.witnesses)
            replicas = self.some_replicas()
            await cluster.cut(others, replicas)
            await self.hold(1)
            await cluster.cut([node for node in cluster.nodes if node not in replicas], [laggard])
            await asyncio.sleep(2.5)

    async def everything_killed(self) -> None:
        await self.kill(self.cluster.nodes)
        await self.change_disks(self.one_witness_of_each_shard(), self.random.choice(DISKS))
        await self.change_disks(self.some_replicas(), "empty")

    async def saved_then_disks_lost(self) -> None:
        """Updates are saved on two witnesses only. Then all nodes die, and only one of those disks remains."""
        absent, loser, _ = self.shuffled(self.cluster.witnesses)
        await self.isolate([absent])
        await self.hold(1.5)
        await self.kill(self.cluster.nodes)
        losers = [loser, *self.cluster.aggregators, *self.cluster.replicas]
        await self.change_disks(losers, self.random.choice(DISKS[1:]))
        self.some_replicas()

    async def witness_disks_in_turn(self) -> None:
        for witness in self.shuffled(self.cluster.witnesses):
            await self.kill([witness], self.random.choice(DISKS[1:]))
            await self.restore()

    async def site_lost(self) -> None:
        lost, *others = self.shuffled(self.cluster.witnesses)
        await self.take_down([lost], self.random.choice(DISKS))
        await self.outlive(others, self.clients)

    async def replicas_restarted(self) -> None:
        """A clean stop, then kills that come so soon that some land during registration."""
        replicas = self.some_replicas()
        await self.kill(replicas, how=signal.SIGTERM)
        for disk in self.random.sample(DISKS, 3):
            await self.cluster.start(replicas)
            await self.hold(self.random.choice((0.05, 0.4)))
            await self.kill(replicas, disk)

    async def replica_paused(self) -> None:
        replica = self.some_replicas()[0]
        await self.cluster.pause([replica])
        waiting = asyncio.create_task(self.clients.read_once(replica, self.clients.some_keys()))
        await asyncio.sleep(self.random.choice((0.05, 1, 5)))
        await self.cluster.start([replica])
        await waiting
        await self.hold(0.3)
        await self.probes.flood(self.name, self.cluster.replicas, 1.15, 30)

    async def replica_stutters(self) -> None:
        """Like a host that is short of cores: it runs in bursts so brief that they end at any point of a tick."""
        replica = self.some_replicas()[0]
        for _ in range(15):
            await self.cluster.pause([replica])
            await asyncio.sleep(0.1)
            await self.cluster.start([replica])
            time.sleep(self.random.uniform(0, 0.0005))

    async def death_during_pause(self) -> None:
        """The sleeper wakes to find, in its socket, the last updates of a replica that is long dead."""
        sleeper, victim = self.random.sample(self.cluster.replicas, 2)
        self.clients.watched = [sleeper]
        await self.cluster.pause([sleeper])
        await asyncio.sleep(0.1)
        await self.kill([victim])
        await asyncio.sleep(1.1)
        await self.cluster.start([sleeper])
        await asyncio.sleep(0.4)

    async def partition(self) -> None:
        cluster = self.cluster
        side = self.some_replicas()
        for group in (cluster.switches, cluster.leaves, cluster.witnesses, cluster.aggregators):
            side += self.random.sample(group, self.random.randint(0, max(0, len(group) - 1)))
        others = [node for node in cluster.nodes if node not in side]
        for senders, receivers in self.random.sample([(side, others), (others, side)], self.random.choice((1, 2, 2))):
            await cluster.cut(senders, receivers)
        await self.hold(3)

    async def heavy_loss(self) -> None:
        self.some_replicas()
        share = f"numgen random mod 100 < {self.random.choice((5, 20, 50))}"
        await self.cluster.cut(self.cluster.nodes, self.cluster.nodes, share)
        await self.hold(2)

    async def link_lost(self) -> None:
        """One switch still works, but no longer reaches one leaf or, with no leaves, some replicas."""
        cluster = self.cluster
        switch, replicas = cluster.switches[self.random.choice((0, 0, 1))], self.some_replicas()
        deaf = [self.random.choice(cluster.leaves)] if cluster.leaves else replicas
        await self.probes.flood(f"{self.name}, as it is cut", cluster.replicas, fault=cluster.cut([switch], deaf))
        await self.probes.flood(f"{self.name}, once it is cut", cluster.replicas)
        await self.hold(1.5)

    async def narrow_link(self) -> None:
        """All that goes to one leaf and its replicas from elsewhere shares a link that is too narrow."""
        cluster = self.cluster
        inside = self.some_replicas()
        if cluster.leaves:
            leaf = self.random.choice(cluster.leaves)
            inside = [leaf, *cluster.replicas_of(leaf)]
        rate = self.random.choice((3, 10)) * len(cluster.replicas)
        outside = [node for node in cluster.nodes if node not in inside]
        await cluster.cut(outside, inside, f"limit rate over {rate} kbytes/second")
        await self.hold(4)

    async def leaf_stutters(self) -> None:
        for leaf in self.random.sample(self.cluster.leaves, min(1, len(self.cluster.leaves))) * 6:
            await self.cluster.pause([leaf])
            await self.hold(0.1)
            await self.cluster.start([leaf])
            await self.hold(0.2)

    async def leaf_away(self) -> None:
        """For so long that its subscriptions lapse."""
        cluster = self.cluster
        if len(cluster.leaves) > 1:
            leaf, how = self.random.choice(cluster.leaves), self.random.choice(("killed", "paused"))
            self.clients.watched = cluster.replicas_of(leaf)[:3]
            await self.probes.flood(f"{self.name}, {how}", cluster.replicas, fault=self.take_down([leaf], how=how))
            await asyncio.sleep(2)
            await self.probes.flood(f"{self.name}, while it is away", cluster.replicas, 1.15, 30)
            await self.probes.flood(f"{self.name}, as it returns", cluster.replicas, fault=cluster.start([leaf]))

    async def dead_run_turns_up(self) -> None:
        """Two runs of a replica die registered at one witness only. The next run hears of them during a flood."""
        cluster = self.cluster
        replica = self.some_replicas()[0]
        lone, *others = self.shuffled(cluster.witnesses, 0)
        if replica in self.survivors:
            return
        await cluster.cut([lone], [node for node in cluster.nodes if node is not replica])
        await cluster.cut([replica], others, ASKS_FOR_LIFE, "lives")
        for _ in range(2):
            await self.kill([replica], "empty")
            await cluster.start([replica])
            await self.clients.life_of(replica)
            await asyncio.sleep(0.1)
        await self.kill([replica], "empty")
        await self.isolate([lone])
        await cluster.heal("lives")
        await cluster.start([replica])
        await self.clients.wait_until_ready([replica])
        before = await self.clients.life_of(replica)
        await self.hold(0.5)
        await self.probes.flood(self.name, cluster.replicas, fault=cluster.heal())
        cluster.recorder.add("outranked", before=before, after=await self.clients.life_of(replica))

    async def spray(self) -> None:
        async with self.probes.spray(self.name):
            for share, slots in ((2, 100), (1.15, 30), (2, 100)):
                await self.probes.flood(self.name, self.cluster.replicas, share, slots)
        await self.settle(self.name)

    async def spray_in_outage(self) -> None:
        """The whole spray has to be held back, and is drained while it goes on."""
        cluster = self.cluster
        nodes = self.random.choice((cluster.switches, self.shuffled(cluster.witnesses)[:2]))
        async with self.probes.spray(self.name):
            await self.hold(0.5)
            await self.take_down(nodes)
            if nodes is cluster.switches:
                await self.probes.expect_warning(self.name, cluster.replicas)
            else:
                await asyncio.sleep(SAY_SO_S)
                await self.probes.flood(self.name, cluster.replicas, 1.15, 30)
            await self.flood_after_outage(nodes)
            await self.hold(1)
        await self.probes.await_recovery(self.name)
        await self.settle(self.name)

    async def spray_on_narrow_links(self) -> None:
        """Each witness can take in only a part of the spray, which overloads a cluster on any machine."""
        cluster = self.cluster
        async with self.probes.spray(self.name):
            await self.police(cluster.witnesses)
            await asyncio.sleep(3)
            await self.probes.flood(self.name, cluster.replicas)
            await self.hold(1)
            await cluster.heal()
        await self.probes.await_recovery(self.name)
        await self.settle(self.name)

    async def spray_and_clean_stop(self) -> None:
        """Replicas are asked to stop while they hold counts back, and the outage ends a moment later."""
        cluster = self.cluster
        async with self.probes.spray(self.name) as spray:
            await cluster.pause(cluster.switches)
            await asyncio.sleep(1)
            await self.probes.end_spray(spray)
            replicas = [node for node in self.some_replicas() if node not in self.survivors]
            stopping = asyncio.create_task(cluster.stop(replicas, signal.SIGTERM))
            await self.hold(0.5)
            await cluster.start(cluster.switches)
            await stopping
            await self.restore()

    async def mixture(self) -> None:
        """Overlapping faults on any nodes. One witness alone of each shard may lose its disk."""
        cluster = self.cluster
        fragile = [*self.one_witness_of_each_shard(), *cluster.aggregators, *cluster.replicas]
        nodes = [*cluster.switches, *cluster.leaves, *cluster.witnesses, *cluster.aggregators]
        nodes += self.some_replicas()[:4]
        for node in self.random.choices(nodes, k=8):
            await cluster.start([node, self.random.choice(nodes)])
            await self.take_down([node], self.random.choice(DISKS) if node in fragile else "kept")
            await self.hold(0.4)
