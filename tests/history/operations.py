#!/usr/bin/env python3
"""Records and checks prefix changes, orders, lost folders, backups and restores under load. See README.md."""

import argparse
import asyncio
import re
import sys
import time
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path

from clients import PATIENCE_S, Clients
from cluster import Cluster, Node, create, found, replace_folder
from operation_checks import report
from operators import LIMIT_PPS, Operators
from record import VERSION, Event, Recorder
from run import record_and_check
from strikes import DISKS, Strikes

MARK_S = 2.5  # A stored mark is up to a second old.
REFUSAL_S = 3  # For which clients ask a cluster that has lost folders, before the operator steps in.


class Operations(Strikes):
    def __init__(self, operators: Operators, seed: int) -> None:
        super().__init__(operators.clients.cluster, seed)
        self.operators = operators
        self.clients = operators.clients
        self.recorder = self.cluster.recorder
        self.backups: list[Event] = []

    def catalogue(self) -> dict[str, Callable[[], Awaitable[None]]]:
        faults = (
            self.mixture,
            self.two_witnesses_down,
            self.actors_down,
            self.heavy_loss,
            self.saved_then_disks_lost,
            self.restored,
            self.restore_cut_short,
            self.restore_missed,
        )
        return {fault.__name__: fault for fault in faults} | {
            f"{name}_{disk}{'_all_killed' * all_killed}": partial(self.folders_lost, count, disk, all_killed)
            for name, count in (("two", 2), ("three", 3))
            for disk in DISKS[1:]
            for all_killed in (False, True)
        }

    async def run(self, name: str) -> None:
        self.recorder.add("fault", name=name, t0=time.monotonic())
        await self.hold(1)
        await self.catalogue()[name]()
        await self.heal()
        await self.operators.await_progress()
        async with self.operators.at_rest():
            self.recorder.flush()

    async def heal(self) -> None:
        await self.cluster.heal()
        await self.cluster.start(self.random.sample(self.cluster.nodes, len(self.cluster.nodes)))
        await self.clients.wait_until_ready(self.cluster.nodes)

    async def mixture(self) -> None:
        """Overlapping faults. One witness alone of each shard may lose its disk."""
        cluster = self.cluster
        fragile = [*self.one_witness_of_each_shard(), *cluster.aggregators, *cluster.replicas]
        nodes = [*cluster.switches, *cluster.witnesses, *cluster.aggregators, *cluster.replicas[:4]]
        for node in self.random.choices(nodes, k=8):
            await cluster.start([node, self.random.choice(nodes)])
            await self.take_down([node], self.random.choice(DISKS) if node in fragile else "kept")
            await self.hold(0.6)

    async def two_witnesses_down(self) -> None:
        first, second, _ = self.shuffled(self.cluster.witnesses, 0)
        await self.take_down([first], self.random.choice(DISKS))
        await self.hold(1)
        await self.take_down([second])
        await asyncio.sleep(4)

    async def actors_down(self) -> None:
        await self.take_down(self.cluster.replicas[:3], self.random.choice(DISKS))
        await self.hold(3)

    async def heavy_loss(self) -> None:
        share = f"numgen random mod 100 < {self.random.choice((20, 50))}"
        await self.cluster.cut(self.cluster.nodes, self.cluster.nodes, share)
        await self.hold(4)

    async def saved_then_disks_lost(self) -> None:
        """Changes reach two witnesses only. Then all nodes die, and only one of those disks remains."""
        absent, loser, _ = self.shuffled(self.cluster.witnesses)
        await self.isolate([absent])
        await self.hold(2)
        await self.kill(self.cluster.nodes)
        losers = [loser, *self.cluster.aggregators, *self.cluster.replicas]
        await self.change_disks(losers, self.random.choice(DISKS[1:]))

    async def insist(self, *words: object) -> Event:
        """Runs a command until it succeeds."""
        async with asyncio.timeout(3 * PATIENCE_S):
            while True:
                facts = await self.operators.command(*words)
                self.recorder.add("command", **facts, verb=words[0])
                if facts["status"] == 0:
                    return facts
                await asyncio.sleep(1)

    async def back_up(self) -> Event:
        """Takes the command at its word on how recent the file is."""
        file = self.operators.options.dir / f"backup-{len(self.backups)}"
        facts = await self.insist("backup", file)
        age = re.search(r"([0-9.]+) s ago", facts["printed"])
        kept_before = facts["t0"] - float(age[1]) - 0.05 if age else 0
        self.backups.append({"file": str(file), "kept_before": kept_before, "lost_after": facts["t1"]})
        return self.backups[-1]

    async def note_rewind(self, began: float, to: Event) -> None:
        self.recorder.add("rewind", t0=began, t1=time.monotonic(), **to)
        await self.heal()
        self.operators.unsurveyed.clear()
        for witness in self.cluster.witnesses:  # It would refuse a copy from another history.
            replace_folder(witness.backup, None)

    async def restore(self, backup: Event, began: float = 0) -> None:
        began = began or time.monotonic()
        if "No answer came" in (await self.insist("restore", backup["file"]))["printed"]:
            await self.cluster.start(self.cluster.nodes)
            await self.hold(2)
            await self.kill([*self.cluster.aggregators, *self.cluster.replicas])
        await self.note_rewind(began, backup)

    async def restored(self) -> None:
        """A witness fails during a backup. The restore may be of an earlier one."""
        await asyncio.gather(self.back_up(), self.take_down(self.one_witness_of_each_shard()))
        await self.heal()
        await self.hold(2)
        await self.restore(self.random.choice(self.backups[-2:]))

    async def restore_cut_short(self) -> None:
        backup = await self.back_up()
        await self.hold(2)
        killed = await self.operators.command("restore", backup["file"], kill_after_s=self.random.uniform(0.02, 0.4))
        self.recorder.add("command", **killed, verb="restore")
        witnesses = self.one_witness_of_each_shard()
        await self.kill(witnesses)
        await self.cluster.start(witnesses)
        await self.hold(2)
        await self.restore(backup, killed["t0"])

    async def restore_missed(self) -> None:
        """By a replica, whose copy of the prefixes then has keys that go to others."""
        backup = await self.back_up()
        await self.hold(2)
        await self.take_down(self.cluster.replicas[-1:])
        await self.restore(backup)

    async def folders_lost(self, count: int, disk: str, all_killed: bool) -> None:
        """More than the promises cover, so the cluster may refuse until the operator follows the guide."""
        cluster, losers = self.cluster, self.shuffled(self.cluster.witnesses)[:count]
        async with self.operators.at_rest():
            backup = await self.back_up()
            await cluster.pause(losers)
            for witness in losers:
                replace_folder(witness.backup, witness.data)
            await cluster.start(losers)
        await self.operators.await_progress()
        await asyncio.sleep(MARK_S)
        loss = {"what": f"{count} {disk}{', all killed' * all_killed}", "t0": time.monotonic()}
        await cluster.stop(cluster.nodes if all_killed else losers)
        for witness in losers:
            replace_folder(witness.data.with_suffix(".real"), witness.data)
        await self.change_disks(losers, disk)
        await cluster.start(self.random.sample(cluster.nodes, len(cluster.nodes)))
        end = "stuck"
        try:
            end = await self.mend(losers, all_killed, backup, nothing_left=count == 3 and disk == "empty")
        finally:
            self.recorder.add("loss", **loss, t1=time.monotonic(), end=end)

    async def recovers(self, witness: Node) -> bool:
        """Waits until it has, or says that it lacks changes that only a backup takes from running nodes."""
        async with asyncio.timeout(PATIENCE_S):
            while not (status := (await self.clients.call(witness, "/v1/status"))[1]).get("ready"):
                if any("last changes of prefixes" in problem for problem in status.get("problems", [])):
                    return False
                await asyncio.sleep(0.1)
        return True

    async def mend(self, losers: list[Node], all_killed: bool, backup: Event, nothing_left: bool) -> str:
        if not all_killed and not nothing_left and await self.recovers(losers[0]):
            await self.heal()
            await self.kill(self.cluster.replicas[: self.random.randrange(2)])  # It knows only what the witnesses tell.
            return "by itself"
        await asyncio.sleep(REFUSAL_S)
        if not all_killed:
            await self.restore(await self.back_up())
            return "backup of a running node"
        way = self.random.choice(("folders back", "restore", "accept-loss"))
        if way == "folders back":
            await self.cluster.stop(losers)
            for witness in losers:
                replace_folder(witness.data, witness.data.with_suffix(".real"))
            await self.heal()
        elif way == "restore":
            await self.restore(backup)
        else:
            began = time.monotonic()
            await self.insist("accept-loss")
            await self.clients.wait_until_ready(self.cluster.witnesses)
            await self.kill([*self.cluster.aggregators, *self.cluster.replicas])
            kept_before = 0 if nothing_left else backup["kept_before"]
            await self.note_rewind(began, {"kept_before": kept_before, "lost_after": began})
        return way


async def exercise(options: argparse.Namespace, faults: Operations) -> None:
    operators = faults.operators
    await faults.cluster.start(faults.cluster.nodes)
    await found(options.tallycast, options.dir / "cluster/cluster.toml")
    await faults.heal()
    names = options.faults.split(",") if options.faults else list(faults.catalogue())
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(work) for work in operators.work()]
        for name in faults.random.sample(names, len(names)):
            await faults.run(name)
        async with operators.at_rest():
            for task in tasks:
                task.cancel()


async def record(
    options: argparse.Namespace, clients_kind: type[Operators] = Operators, faults_kind: type[Operations] = Operations
) -> None:
    recorder = Recorder(options.dir / "history")
    recorder.add("setup", version=VERSION, t=time.monotonic(), command=sys.argv[1:])
    cluster = Cluster(create(options, clients_kind.tracked, LIMIT_PPS, clients_kind.spare_keys), recorder)
    token = (options.dir / "cluster/api-token").read_text().strip()
    try:
        operators = clients_kind(options, Clients(cluster, token, range(0), options.rate, options.seed))
        await exercise(options, faults_kind(operators, options.seed))
        recorder.add("end", t=time.monotonic())
    except* TimeoutError:
        print("The run ended early, because a node did not become ready or a kind of call kept failing.")
    finally:
        await cluster.stop(cluster.nodes)
        cluster.note_sanitizer_reports()
        recorder.flush()


def make_parser(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--tallycast", type=Path, default=Path("build/release/tallycast"), help="the program")
    add("--dir", type=Path, help="a new folder to keep the run in; otherwise a temporary one, kept after a breach")
    add("--check", type=Path, metavar="DIR", help="only check the run that was kept there")
    add("--seed", type=int, default=1, help="chooses the order and the details of the faults")
    add("--faults", help="names, with commas; otherwise each fault runs once")
    add("--rate", type=float, default=300, help="the most publishes a second, over all replicas")
    for name, default in (("replicas", 6), ("leaves", 0), ("aggregators", 0), ("shards", 1)):
        add(f"--{name}", type=int, default=default, help="as for `tallycast up`")
    parser.set_defaults(switches=2, registers=6, loss=0, takes=None)
    parser.set_defaults(counters_start=0, tune=[], leaf_hosts=False, upgrade_from=None)
    return parser


if __name__ == "__main__":
    sys.exit(record_and_check(make_parser(__doc__).parse_args(), record, report))
