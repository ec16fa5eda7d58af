#!/usr/bin/env python3
"""Records what the threads of programs that embed the library see under faults, and checks it. See README.md."""

import argparse
import asyncio
import contextlib
import secrets
import shutil
import signal
import sys
import tempfile
import time
import urllib.request
from collections.abc import Awaitable, Callable
from pathlib import Path

from cluster import Cluster, Node, enter_private_network, found, replace_folder
from library_checks import MOST_RUNS, events_of, report
from record import VERSION, Event, Recorder
from strikes import DISKS, Strikes

SKIPPED = 77
FIRST_PORT = 7400
PATIENCE_S = 90


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--tallycast", type=Path, default=Path("build/release/tallycast"), help="the program")
    add("--client", type=Path, default=Path("build/release/history_client"), help="the program in embedded/")
    add("--dir", type=Path, help="a new folder to keep the run in; otherwise a temporary one, kept after a breach")
    add("--check", type=Path, metavar="DIR", help="only check the run that was kept there")
    add("--seed", type=int, default=1, help="chooses the faults")
    add("--replicas", type=int, default=4, choices=range(3, 17), help="the last one uses the library from C")
    add("--seconds", type=float, default=60, help="how long new faults are begun")
    add("--aggregators", type=int, default=0, help="with any, the replicas take sums")
    add("--shards", type=int, default=1, choices=(1, 2, 4), help="the number of shards")
    add("--faults", help="names from this file, with commas; each runs at least once")
    add("--no-deadlines", action="store_true", help="report missed time bounds without failing")
    return parser.parse_args()


def create(options: argparse.Namespace) -> list[Node]:
    folder, nodes = options.dir, list[Node]()
    (folder / "cluster.key").write_text(secrets.token_hex(32))
    (folder / "cluster.key").chmod(0o600)
    text = f'version = 2\nkey_file = "cluster.key"\nshards = {options.shards}\n'
    text += '[tuning]\nreplica_retain_bytes = 1_000_000\n[[variable]]\nname = "counts"\nkeys = 524288\ntopics = 4\n'
    sharded = {"witness": 3 * options.shards, "aggregator": options.aggregators}
    for role, count in {"switch": 2, **sharded, "replica": options.replicas}.items():
        for number in range(count):
            port, data = FIRST_PORT + len(nodes), folder / f"{role}-{number}"
            data.mkdir()
            text += f'[[{role}]]\naddress = "127.0.0.1:{port}"\n'
            text += f'data_dir = "{data}"\n' * (role in ("witness", "replica"))
            text += 'takes = "sums"\n' * (role == "replica" and options.aggregators > 0)
            argv = [options.tallycast, role, "--cluster", folder / "cluster.toml", "--id", number]
            nodes.append(Node(role, number, port, list(map(str, argv)), data, data.with_suffix(".log")))
    (folder / "cluster.toml").write_text(text)
    return nodes


class Embedded(Cluster):
    """Gives each run of a replica a number, which chooses its keys and the file of its record."""

    runs = 0

    async def start(self, nodes: list[Node]) -> None:
        for node in nodes:
            if node.role == "replica" and not node.process:
                node.argv[-1] = str(self.runs)
                self.recorder.add("run", run=self.runs, replica=node.id, t=time.monotonic())
                self.runs += 1
        await super().start(nodes)


class LibraryFaults(Strikes):
    def __init__(self, cluster: Cluster, folder: Path, seed: int) -> None:
        super().__init__(cluster, seed)
        self.folder = folder
        self.sprayed: dict[str, int] = {}  # By each run.

    def catalogue(self) -> dict[str, Callable[[], Awaitable[None]]]:
        faults = (
            self.calm,
            self.one_of_a_role,
            self.all_of_a_role,
            self.replicas_restarted,
            self.most_replicas_down,
            self.replica_paused,
            self.stutters,
            self.switches_return_slowly,
            self.saved_then_disks_lost,
            self.two_disks_lost,
            self.folders_emptied,
            self.partition,
            self.heavy_loss,
            self.spray_in_outage,
            self.spray_on_narrow_links,
            self.mixture,
        )
        return {fault.__name__: fault for fault in faults}

    def last_whole_read(self, node: Node, since: float) -> Event | None:
        reads = [e for e in events_of(self.folder, int(node.argv[-1]), tail=1 << 19) if e["kind"] == "whole"]
        return reads[-1] if reads and reads[-1]["t0"] > since else None

    def is_ready(self, node: Node, since: float) -> bool:
        if node.role == "replica":
            return self.last_whole_read(node, since) is not None
        with contextlib.suppress(OSError):
            direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            return node.role == "aggregator" or direct.open(f"http://127.0.0.1:{node.port}/readyz", timeout=5)
        return False

    async def restore(self) -> None:
        cluster, began = self.cluster, time.monotonic()
        await cluster.heal()
        await cluster.start(self.random.sample(cluster.nodes, len(cluster.nodes)))
        for node in cluster.nodes:
            while not self.is_ready(node, began):
                cluster.note_crashes()
                if time.monotonic() > began + PATIENCE_S or not node.process:
                    cluster.note(node, "stuck")
                    raise TimeoutError
                await asyncio.sleep(0.05)

    async def settle(self) -> None:
        """Stops the load, and waits until all replicas hold the same totals, with every sprayed packet."""
        (self.folder / "quiet").touch()
        began, agreed = time.monotonic(), False
        while not agreed and time.monotonic() < began + PATIENCE_S:
            await asyncio.sleep(0.2)
            reads = {node.argv[-1]: self.last_whole_read(node, began + 1) or {} for node in self.cluster.replicas}
            if all(reads.values()):
                self.sprayed |= {run: read["own_spray"] for run, read in reads.items()}
                states = {(read["digest"], read["sprayed"] - sum(self.sprayed.values())) for read in reads.values()}
                agreed = len(states) == 1 and min(states)[1] == 0
        self.cluster.recorder.add("settle", t=began, t1=time.monotonic(), agreed=agreed, reads=reads)
        (self.folder / "quiet").unlink()

    def some_replicas(self) -> list[Node]:
        return self.random.sample(self.cluster.replicas, self.random.randint(1, len(self.cluster.replicas) // 2))

    def roles(self) -> list[list[Node]]:
        cluster = self.cluster
        shard = [self.shuffled(cluster.witnesses), self.any_order(cluster.aggregators)]
        return list(filter(None, (cluster.switches, *shard, cluster.replicas)))

    async def calm(self) -> None:
        await asyncio.sleep(3)

    async def one_of_a_role(self) -> None:
        for nodes in self.roles():
            await self.take_down([self.random.choice(nodes)], self.random.choice(DISKS))
            await self.hold(2)
            await self.restore()

    async def all_of_a_role(self) -> None:
        for nodes in self.roles():
            await self.take_down(nodes)
            await self.hold(2.5)
            await self.restore()

    async def replicas_restarted(self) -> None:
        replicas = self.some_replicas()
        await self.kill(replicas, how=signal.SIGTERM)
        for _ in range(2):
            await self.cluster.start(replicas)
            await self.hold(0.5)
            await self.kill(replicas)

    async def most_replicas_down(self) -> None:
        await self.take_down(self.random.sample(self.cluster.replicas, len(self.cluster.replicas) - 1))
        await asyncio.sleep(2)

    async def replica_paused(self) -> None:
        """What waits in its socket is too old to be flagged."""
        await self.cluster.pause([self.random.choice(self.cluster.replicas[:-1])])
        await asyncio.sleep(3)

    async def stutters(self) -> None:
        for nodes in self.roles():
            with self.cluster.rationed(nodes[: self.random.randint(1, len(nodes))], self.random.uniform(0, 0.1), 0.13):
                await asyncio.sleep(1)

    async def switches_return_slowly(self) -> None:
        """As on a host that is busy starting, the first round trips wait at the switch."""
        cluster = self.cluster
        for stopped_s, period_s in ((0.009, 0.01), (0.024, 0.025), (0.058, 0.06)):
            await self.kill(cluster.switches)
            await self.hold(2.5)
            first = [self.random.choice(cluster.switches)]
            await cluster.start(first)
            with cluster.rationed(first, stopped_s, period_s):
                await asyncio.sleep(1.5)
            await self.restore()

    async def saved_then_disks_lost(self) -> None:
        absent, loser, _ = self.shuffled(self.cluster.witnesses)
        await self.isolate([absent])
        await self.hold(1.5)
        await self.kill(self.cluster.nodes)
        await self.change_disks([loser], self.random.choice(DISKS[1:]))

    async def partition(self) -> None:
        side = [node for nodes in self.roles() for node in self.random.sample(nodes, len(nodes) // 2)]
        others = [node for node in self.cluster.nodes if node not in side]
        for senders, receivers in self.random.sample([(side, others), (others, side)], self.random.choice((1, 2))):
            await self.cluster.cut(senders, receivers)
        await self.hold(3)

    async def heavy_loss(self) -> None:
        share = f"numgen random mod 100 < {self.random.choice((5, 20, 50))}"
        await self.cluster.cut(self.cluster.nodes, self.cluster.nodes, share)
        await self.hold(3)

    async def spray_during(self, fault: Awaitable[None]) -> None:
        (self.folder / "spray").touch()
        await fault
        await asyncio.sleep(2)
        await self.restore()
        await self.hold(1)
        (self.folder / "spray").unlink()
        await self.settle()

    async def spray_in_outage(self) -> None:
        await self.spray_during(self.take_down(self.random.choice(self.roles()[:-1])))

    async def spray_on_narrow_links(self) -> None:
        cluster = self.cluster
        await self.spray_during(cluster.cut(cluster.nodes, cluster.witnesses, "limit rate over 3000 kbytes/second"))

    async def mixture(self) -> None:
        cluster, fragile = self.cluster, self.one_witness_of_each_shard()
        for node in self.random.choices(cluster.nodes, k=8):
            await cluster.start([node, self.random.choice(cluster.nodes)])
            await self.take_down([node], self.random.choice(DISKS) if node in fragile else "kept")
            await self.hold(0.4)


async def exercise(options: argparse.Namespace, cluster: Embedded) -> None:
    faults = LibraryFaults(cluster, options.dir, options.seed)

    async def run(name: str) -> None:
        began = time.monotonic()
        await faults.catalogue()[name]()
        await faults.restore()
        cluster.recorder.add("fault", name=name, t0=began, t1=time.monotonic())

    await cluster.start(cluster.nodes)
    await found(options.tallycast, options.dir / "cluster.toml")
    await faults.restore()
    for node in cluster.witnesses:
        await cluster.pause([node])
        replace_folder(node.backup, node.data)
        await cluster.start([node])
    await run("calm")
    names = options.faults.split(",") if options.faults else list(faults.catalogue())
    deck, until = faults.random.sample(names, len(names)), time.monotonic() + options.seconds
    required = len(names) * bool(options.faults)
    while (required > 0 or time.monotonic() < until) and cluster.runs < MOST_RUNS - 3 * options.replicas - 8:
        deck = deck or faults.random.sample(names, len(names))
        await run(deck.pop())
        required -= 1
    await faults.settle()
    await cluster.stop(cluster.replicas, signal.SIGTERM)
    await faults.restore()
    await faults.settle()
    cluster.recorder.add("end", t=time.monotonic())


async def record(options: argparse.Namespace) -> None:
    recorder = Recorder(options.dir / "history")
    shape = {"sums": options.aggregators > 0, "replicas": options.replicas, "shards": options.shards}
    recorder.add("setup", version=VERSION, t=time.monotonic(), command=sys.argv[1:], **shape)
    cluster = Embedded(create(options), recorder)
    for node in cluster.aggregators + cluster.replicas:
        kind = "aggregator" if node in cluster.aggregators else "c" if node is cluster.replicas[-1] else "c++"
        node.argv = list(map(str, [options.client, kind, options.dir, node.id, 0]))
    try:
        await exercise(options, cluster)
    except TimeoutError:
        print("The run ended early, because a node did not become ready.")
    finally:
        await cluster.stop(cluster.nodes)
        cluster.note_sanitizer_reports()
        recorder.flush()


def main() -> int:
    options = parse_options()
    if options.check:
        return report(options.check, options.no_deadlines)
    if not enter_private_network():
        print("Skipped: this needs nft, and the right to make a network namespace.")
        return SKIPPED
    signal.signal(signal.SIGTERM, lambda *_: signal.raise_signal(signal.SIGINT))
    temporary = not options.dir
    options.dir = Path(tempfile.mkdtemp(prefix="history-")) if temporary else options.dir.resolve()
    options.dir.mkdir(parents=True, exist_ok=temporary)
    options.tallycast, options.client = (shutil.copy(each, options.dir) for each in (options.tallycast, options.client))
    asyncio.run(record(options))
    failed = report(options.dir, options.no_deadlines)
    if temporary and not failed:
        shutil.rmtree(options.dir)
    else:
        print(f"The history and the logs are in {options.dir}")
    return failed


if __name__ == "__main__":
    sys.exit(main())
