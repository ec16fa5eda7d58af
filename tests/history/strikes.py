"""The ways to take nodes down, from which the faults are made."""

import asyncio
import random
import signal

from clients import Clients
from cluster import Cluster, Node, replace_folder

DISKS = ("kept", "old", "empty")
WAYS_DOWN = ("killed", "killed", "paused", "cut off")


class Strikes:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster = cluster
        self.random = random.Random(seed)
        self.survivors: list[Node] = []  # Paused instead of killed, so that a leak has time to show.

    async def hold(self, most_s: float) -> None:
        await asyncio.sleep(self.random.uniform(most_s / 5, most_s))

    def some_shard(self) -> int:
        return self.random.randrange(self.cluster.shards)

    def shuffled(self, nodes: list[Node], shard: int | None = None) -> list[Node]:
        """The witnesses of one shard."""
        chosen = self.cluster.in_shard(nodes, self.some_shard() if shard is None else shard)
        return self.random.sample(chosen, len(chosen))

    def any_order(self, nodes: list[Node]) -> list[Node]:
        return self.random.sample(nodes, len(nodes))

    def one_witness_of_each_shard(self) -> list[Node]:
        return [self.shuffled(self.cluster.witnesses, shard)[0] for shard in range(self.cluster.shards)]

    async def kill(self, nodes: list[Node], disk: str = "kept", how: signal.Signals = signal.SIGKILL) -> None:
        doomed = [node for node in nodes if node not in self.survivors]
        await asyncio.gather(self.cluster.stop(doomed, how), self.cluster.pause([n for n in nodes if n not in doomed]))
        await self.change_disks(doomed, disk)

    async def change_disks(self, nodes: list[Node], disk: str) -> None:
        for node in nodes:
            keep_copy = self.random.random() < 0.3
            if node.process:
                continue
            if disk != "kept":
                await asyncio.to_thread(replace_folder, node.data, node.backup if disk == "old" else None)
                self.cluster.note(node, f"{disk} disk")
            elif keep_copy:
                await asyncio.to_thread(replace_folder, node.backup, node.data)

    async def isolate(self, nodes: list[Node]) -> None:
        others = [node for node in self.cluster.nodes if node not in nodes]
        await self.cluster.cut(nodes, others)
        await self.cluster.cut(others, nodes)

    async def take_down(self, nodes: list[Node], disk: str = "kept", how: str = "") -> None:
        how = how or self.random.choice(WAYS_DOWN)
        if how == "killed":
            await self.kill(nodes, disk)
        else:
            await (self.cluster.pause if how == "paused" else self.isolate)(nodes)

    async def outlive(self, pair: list[Node], clients: Clients) -> None:
        """Two witnesses outlive the third. Each then restarts with any disk, and then both do at once."""
        for restarted in (pair[:1], pair[1:], pair):
            for witness in pair:
                await clients.wait_until_sealed(witness)
            await self.hold(1)
            await self.kill(restarted, "kept" if restarted == pair else self.random.choice(DISKS))
            await self.cluster.start(restarted)
            await clients.wait_until_ready(pair)

    async def two_disks_lost(self) -> None:
        """More than the promises cover. The replicas run on, so the witnesses can fetch it all back."""
        absent, *losers = self.shuffled(self.cluster.witnesses)
        await self.kill([absent])
        await self.hold(3)
        await self.kill(losers, "empty")

    async def folders_emptied(self) -> None:
        """The witnesses run on, and have two seconds to write their files again before all nodes die."""
        for witness in self.shuffled(self.cluster.witnesses):
            for file in witness.data.iterdir():
                file.unlink(missing_ok=True)
            self.cluster.note(witness, "emptied folder")
            await asyncio.sleep(2)
        await self.kill(self.cluster.nodes)
