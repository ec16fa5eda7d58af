#!/usr/bin/env python3
"""Runs library.py's clients beside thin ones, whose calls make thousands of updates a second and read many keys.

The last three replicas are packaged ones. Two of them take calls that each touch every topic of a second variable.
Call n of a ledger adds one packet and n bytes to its key in each topic, so a total shows which calls it holds.
It takes library.py's options, and is not part of the test suite.
"""

import argparse
import asyncio
import copy
import itertools
import json
import random
import re
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Iterator

import library
import library_checks
from clients import NO_ANSWER, Connection
from cluster import Cluster, Node, enter_private_network, found, replace_folder
from exactness import FRESH_MS, UNKNOWN, Downtimes, Finding, check_crashes
from library_checks import Steps
from record import VERSION, Event, History, Recorder, open_history
from report import print_findings, tally

TOPICS, LEDGERS = 64, 2048
PACKAGED = 3
HEAVY = 3200  # Updates a second, above which a replica takes timed turns.
CLOCK_S = 0.001


class ThinClients:
    def __init__(self, recorder: Recorder, token: str, seed: int) -> None:
        self.recorder, self.token, self.random = recorder, token, random.Random(seed)
        self.ledgers = 0
        self.publishing = True

    async def publish_forever(self, node: Node) -> None:
        connection, owner = Connection(node, self.token), None
        ledger = number = 0
        while True:
            # Calm spells let a lone call leave between ticks, and the others stop dozing.
            await asyncio.sleep(self.random.uniform(0, 0.006 if time.monotonic() % 7 < 6 else 0.3))
            if not (await connection.open() and self.publishing):
                continue
            if owner is not connection.streams:
                owner, ledger, number, self.ledgers = connection.streams, self.ledgers, 1, self.ledgers + 1
            counts = [{"key": topic * LEDGERS + ledger, "bytes": number, "packets": 1} for topic in range(TOPICS)]
            facts, answer = connection.begin(NO_ANSWER), {}
            try:
                facts, answer = await connection.call("/v1/publish?variable=wide", json.dumps({"counts": counts}))
            finally:
                stamps = [[ack["epoch"], ack["topic"], ack["sequence"]] for ack in answer.get("acks", [])]
                self.recorder.add("publish", **facts, ledger=ledger, number=number, stamps=stamps)
            number += facts["status"] in (200, *UNKNOWN)

    async def read(self, connection: Connection, topics: list[int], ledgers: int, local: bool) -> Event:
        """Records the different totals that each ledger has in these topics."""
        bound_ms = self.random.choice((0, 0, 100, 2000))
        query = "variable=wide" + f"&max_age_ms={bound_ms}" * bool(bound_ms) + "&source=local" * local
        keys = ",".join(f"{topic * LEDGERS}-{topic * LEDGERS + ledgers - 1}" for topic in topics)
        facts, answer = await connection.call(f"/v1/read?{query}", keys)
        facts.update(keys=len(topics) * ledgers, topics=topics, ledgers=ledgers, local=local, bound_ms=bound_ms)
        if facts["status"] == 200:
            packets, sizes = answer["totals"]["packets"], answer["totals"]["bytes"]
            shown = [at for at in range(ledgers) if any(packets[at::ledgers]) or any(sizes[at::ledgers])]
            facts["held"] = [[at, sorted(set(zip(packets[at::ledgers], sizes[at::ledgers])))] for at in shown]
            facts.update(fresh=answer["fresh"], age_ms=answer["age_ms"], given=[len(packets), len(sizes)])
        self.recorder.add("read", **facts)
        return facts

    async def read_forever(self, node: Node, is_long: bool) -> None:
        connection = Connection(node, self.token)
        while True:
            await asyncio.sleep(self.random.uniform(0, 1 if is_long else 0.03))
            topics = self.random.sample(range(TOPICS), self.random.choice((9, 20, TOPICS)) if is_long else 4)
            if await connection.open():
                await self.read(
                    connection, topics, LEDGERS if is_long else self.ledgers + 1, self.random.random() < 0.3
                )

    async def count_forever(self, node: Node) -> None:
        connection = Connection(node, self.token)
        while True:
            facts, answer = await connection.call("/metrics")
            if counts := re.findall(r"(?m)^tallycast_updates_applied\S* (\S+)$", answer.get("text", "")):
                self.recorder.add("applied", **facts, updates=sum(map(float, counts)))
            await asyncio.sleep(0.5)

    async def settle(self, nodes: list[Node]) -> None:
        began, agreed = time.monotonic(), False
        while not agreed and time.monotonic() < began + 30:
            await asyncio.sleep(0.5)
            reads = [await self.read(Connection(n, self.token), list(range(TOPICS)), LEDGERS, True) for n in nodes]
            agreed = all("held" in read and read["held"] == reads[0]["held"] for read in reads)
        self.recorder.add("thin settle", t=began, agreed=agreed, held=reads[0].get("held", []))


class Mixed(library.Embedded):
    async def start(self, nodes: list[Node]) -> None:
        await super().start([node for node in nodes if node not in self.replicas[-PACKAGED:]])
        await Cluster.start(self, nodes)


class HeavyFaults(library.LibraryFaults):
    def __init__(self, cluster: Cluster, options: argparse.Namespace, thin: ThinClients) -> None:
        super().__init__(cluster, options.dir, options.seed)
        embedded = copy.copy(cluster)
        embedded.replicas = cluster.replicas[:-PACKAGED]
        self.embedded, self.thin = library.LibraryFaults(embedded, options.dir, options.seed), thin

    def catalogue(self) -> dict[str, Callable[[], Awaitable[None]]]:
        return super().catalogue() | {"stops_in_spray": self.stops_in_spray}

    def is_ready(self, node: Node, since: float) -> bool:
        """Any answer will do. With sums, a local read is refused after a witness's answer for busy keys."""
        if node not in self.embedded.cluster.replicas:
            return node.role == "replica" or super().is_ready(node, since)
        events = library_checks.events_of(self.folder, int(node.argv[-1]), tail=1 << 17)
        return any(event["kind"] == "read" and event["t0"] > since for event in events)

    async def settle(self) -> None:
        self.thin.publishing = False
        await self.embedded.settle()
        await self.thin.settle(self.cluster.replicas[-PACKAGED:])
        self.thin.publishing = True

    async def stops_in_spray(self) -> None:
        """Large rollups pile up at a replica that stands still."""

        async def stop() -> None:
            for seconds in (0.7, 2.5, 1.2):
                await asyncio.sleep(1)
                await self.cluster.pause(
                    [self.random.choice(self.embedded.cluster.replicas), self.cluster.replicas[-1]]
                )
                await asyncio.sleep(seconds)
                await self.cluster.start(self.cluster.replicas)

        await self.spray_during(stop())


def create(options: argparse.Namespace, recorder: Recorder) -> tuple[Mixed, str]:
    """Gives the cluster, and a token."""
    cluster, file = Mixed(library.create(options), recorder), options.dir / "cluster.toml"
    text = file.read_text() + f'[[variable]]\nname = "wide"\nkeys = {TOPICS * LEDGERS}\ntopics = {TOPICS}\n'
    for node in cluster.replicas[-PACKAGED:]:
        address = f'"127.0.0.1:{node.port}"\n'
        text = text.replace(address, f"{address}http = {address}")
    file.write_text(text)
    for node in cluster.aggregators + cluster.replicas[:-PACKAGED]:
        kind = "aggregator" if node in cluster.aggregators else "c" if node.id == 0 else "c++"
        node.argv = list(map(str, [options.client, kind, options.dir, node.id, 0]))
    command = [options.tallycast, "tokens", "add", "app", "--role", "publish", "--cluster", file]
    return cluster, subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


async def inject(options: argparse.Namespace, faults: HeavyFaults) -> None:
    cluster = faults.cluster
    await faults.restore()
    for node in cluster.witnesses:
        await cluster.pause([node])
        replace_folder(node.backup, node.data)
        await cluster.start([node])
    names = options.faults.split(",") if options.faults else list(faults.catalogue())
    for name in ["calm", *faults.random.sample(names, len(names))]:
        began = time.monotonic()
        await faults.catalogue()[name]()
        await faults.restore()
        await asyncio.sleep(1)
        cluster.recorder.add("fault", name=name, t0=began, t1=time.monotonic())
    await faults.settle()
    cluster.recorder.add("end", t=time.monotonic())


async def record(options: argparse.Namespace) -> None:
    recorder = Recorder(options.dir / "history")
    shape = {"sums": options.aggregators > 0, "replicas": options.replicas}
    recorder.add("setup", version=VERSION, t=time.monotonic(), command=sys.argv[1:], **shape)
    cluster, token = create(options, recorder)
    thin, packaged = ThinClients(recorder, token, options.seed), cluster.replicas[-PACKAGED:]
    try:
        await cluster.start(cluster.nodes)
        await found(options.tallycast, options.dir / "cluster.toml")
        async with asyncio.TaskGroup() as group:
            loops = [thin.publish_forever(node) for node in packaged[:2] * 2]
            loops += [thin.read_forever(node, is_long) for node in packaged for is_long in (False, True)]
            tasks = [group.create_task(loop) for loop in (*loops, thin.count_forever(packaged[-1]))]
            await inject(options, HeavyFaults(cluster, options, thin))
            for task in tasks:
                task.cancel()
    except* TimeoutError:
        print("The run ended early, because a node did not become ready.")
    finally:
        await cluster.stop(cluster.nodes)
        recorder.flush()


def check_stamps(history: History) -> Iterator[Finding]:
    owners: dict[tuple[int, ...], tuple[int, int]] = {}
    for call in history("publish"):
        for stamp in map(tuple, call["stamps"]):
            if owners.setdefault(stamp, run := (call["replica"], call["life"])) != run:
                yield Finding("P7 stamp", call["t0"], f"{owners[stamp]} and {run} both got {stamp}")


def check_labels(history: History) -> Iterator[Finding]:
    for read in (read for read in history("read") if read["status"] == 200):
        if read["given"] != [read["keys"]] * 2:
            yield Finding("thin: all keys", read["t0"], str(read))
        if read["fresh"] and not 0 <= read["age_ms"] <= (read["bound_ms"] or FRESH_MS):
            yield Finding("thin: P4 label", read["t0"], str(read))


def check_thin(history: History) -> Iterator[Finding]:
    """Totals hold only saved calls, so a call counts as saved once it is acknowledged or any answer has had it."""
    started = Downtimes(history).started
    sent, saved = defaultdict[int, Steps](Steps), defaultdict[int, Steps](Steps)
    highest = defaultdict[tuple[int, int, int], Steps](Steps)
    for call in history("publish"):
        if call["status"] in (200, *UNKNOWN):
            sent[call["ledger"]].add(call["t0"], call["number"])
    answered = (call for kind in ("publish", "read") for call in history(kind) if call["status"] == 200)
    for call in sorted(answered, key=lambda call: call["t1"]):
        if "ledger" in call:
            saved[call["ledger"]].add(call["t1"], call["number"])
            continue
        t0, run, held = call["t0"], (call["replica"], call["life"]), dict(call["held"])
        who = f"{run}, {call['keys']} keys, local={call['local']}, age {call['age_ms']} ms"
        for ledger in {*held, *(each for each in saved if each < call["ledgers"])}:
            totals = held.get(ledger, [[0, 0]])
            count, size = totals[0]
            owed = {"P5 caught up": saved[ledger].before(started[f"replica {run[0]}", run[1]])}
            owed["P2 never falls"] = highest[*run, ledger].before(t0)
            if call["age_ms"] is not None:
                owed["P4 age"] = saved[ledger].before(t0 - call["age_ms"] / 1000 - CLOCK_S)
            wrong = {check: count < least for check, least in owed.items()}
            wrong["P1 whole call"] = len(totals) > 1
            wrong["P1 sum"] = size != count * (count + 1) // 2 or count > sent[ledger].before(call["t1"])
            for check in filter(wrong.get, wrong):
                yield Finding(f"thin: {check}", t0, f"{who}: ledger {ledger} has {totals}, and owes {owed}")
            highest[*run, ledger].add(call["t1"], count)
            saved[ledger].add(call["t1"], count)
    for settle in history("thin settle"):
        held = {ledger: totals[0][0] for ledger, totals in settle["held"]}
        if not settle["agreed"] or any(held.get(each, 0) < saved[each].before(settle["t"]) for each in saved):
            yield Finding("thin: P3 agree", settle["t"], str(settle))
    if not saved or not list(history("end")):
        yield Finding("makes progress", 0, "the run did not finish, or saved nothing")


def kind_of(read: Event) -> str:
    outcome = read["status"] if read["status"] != 200 else "fresh" if read["fresh"] else "stale"
    return f"{'long' if read['keys'] > 16384 else 'short'} {outcome}"


def report(options: argparse.Namespace) -> int:
    """Gives the exit status. It judges no time."""
    history = open_history(options.dir / "history")
    runs = {run["run"]: library_checks.events_of(options.dir, run["run"]) for run in history("run")}
    kinds = Counter(event["kind"] for events in runs.values() for event in events)
    pairs = itertools.pairwise(history("applied"))
    rates = [(new["updates"] - old["updates"]) / (new["t1"] - old["t1"]) for old, new in pairs]
    print("faults:", tally(Counter(fault["name"] for fault in history("fault"))))
    print(f"embedded: {kinds['outcome']} outcomes, {kinds['read']} reads, {kinds['flag']} flags")
    print("thin publishes:", tally(Counter(call["status"] for call in history("publish"))))
    print("thin reads:", tally(Counter(map(kind_of, history("read")))))
    print(f"over {HEAVY} updates a second in {sum(rate > HEAVY for rate in rates)} of {len(rates)} samples")
    findings = [*check_thin(history), *check_stamps(history), *check_labels(history)]
    findings += [*library_checks.check_reads(library_checks.Calls(history, runs), runs)]
    findings += [*library_checks.check_outcomes(runs), *library_checks.check_false_flags(runs), *check_crashes(history)]
    findings += [Finding("P3 agree", each["t"], str(each)) for each in history("settle") if not each["agreed"]]
    return print_findings(history, findings, no_deadlines=True)


def main() -> int:
    options = library.parse_options()
    if not (options.check or options.dir) or options.shards > 1:
        raise SystemExit("It needs --dir or --check, and takes one shard.")
    options.dir, options.replicas = (options.check or options.dir).resolve(), options.replicas + PACKAGED
    if not options.check:
        if not enter_private_network():
            raise SystemExit("It needs nft, and the right to make a network namespace.")
        signal.signal(signal.SIGTERM, lambda *_: signal.raise_signal(signal.SIGINT))
        options.dir.mkdir(parents=True)
        options.tallycast, options.client = (shutil.copy(it, options.dir) for it in (options.tallycast, options.client))
        asyncio.run(record(options))
    return report(options)


if __name__ == "__main__":
    sys.exit(main())
