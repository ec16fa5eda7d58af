#!/usr/bin/env python3
"""Adds limits for hosts, flow records, responses, `apply` and `join` to operations.py. See README.md."""

import argparse
import asyncio
import contextlib
import hashlib
import itertools
import re
import shutil
import sys
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine
from functools import partial
from pathlib import Path
from typing import Any

import operations
import waves
from clients import PATIENCE_S, Clients, monotonic_of, unconfirmed_in
from cluster import FIRST_IPFIX_PORT, Node
from feature_checks import report, shortfall
from operators import Operators, host
from probes import some
from record import FLOWS_LINGER_S, Event
from run import record_and_check
from traffic import Worker

MOVED_PORT = 4000


def digest_of(folder: Path) -> str:
    texts = b"".join((folder / name).read_bytes() for name in ("cluster.toml", "rules.toml"))
    return hashlib.sha256(texts).hexdigest()[:12]


class Administrators(Operators):
    """They apply one edition of the rules after another from a desk, whose files no node reads."""

    tracked = Operators.tracked + waves.TRACKED
    spare_keys = 2

    def __init__(self, options: argparse.Namespace, clients: Clients) -> None:
        super().__init__(options, clients)
        ingresses = [node.id for node in some(self.replicas)]
        self.routers = Worker(waves.Routers, ingresses)
        self.numbers, self.editions, self.joins = iter(range(waves.WAVES)), itertools.count(1), itertools.count()
        self.latest = {"edition": 0, "revision": 0}
        self.at_desk = asyncio.Lock()
        self.rules = re.sub("allow = .*", waves.detect_keys(), (options.dir / "rules.toml").read_text())
        self.rules = re.sub("linger_ms = .*", f"linger_ms = {FLOWS_LINGER_S * 1000}", self.rules)
        text = re.sub("rules_file = .*", 'rules_file = "rules.toml"', self.file.read_text())
        # These routers have no traffic here. As silent ones, they would keep every ban unconfirmed.
        text = text.replace('border_ports = "all"', "border_ports = []")
        for node in self.replicas:
            listener = f'ipfix = "127.0.0.1:{FIRST_IPFIX_PORT + node.id}"'
            text += f"[[input]]\nreplicas = [{node.id}]\n{listener}\n"
        self.file.write_text(text + waves.declarations(ingresses))
        self.file.with_name("rules.toml").write_text(self.rules + waves.groups(0))

    def work(self) -> list[Coroutine[Any, Any, None]]:
        folders = shutil.ignore_patterns("*-[0-9]*", "logs")
        self.file = shutil.copytree(self.file.parent, self.options.dir / "desk", ignore=folders) / self.file.name
        self.recorder.add("founded", digest=digest_of(self.file.parent))
        return [*super().work(), self.apply_forever(), self.join_forever(), self.watch_forever(), self.grow_forever()]

    async def grow_forever(self) -> None:
        """Uses up keys, so that the prefixes which the others add keep getting some that no node had room for."""
        for first in range(0, 60_000, 1500):
            async with self.turn(2):
                await self.command("prefixes", "add", *(host("10.3.0.0", first + each) for each in range(1500)))

    async def apply(self, flaw: str = "") -> bool:
        async with self.at_desk:
            edition = next(self.editions)
            self.file.with_name("rules.toml").write_text(self.rules + waves.groups(edition) + flaw)
            facts = await self.command("apply")
            if again := re.search(r"--overwrite (\d+)", facts["printed"]):  # One with an unknown outcome took effect.
                facts = await self.command("apply", *again[0].split())
            outcome = {0: "confirmed", 1: "refused"}.get(facts["status"], "unknown")
            if outcome == "confirmed":
                self.latest = {"edition": edition, "revision": int(re.findall(r"revision (\d+)", facts["printed"])[-1])}
            facts.update(printed=facts["printed"][-300:], digest=digest_of(self.file.parent), flawed=bool(flaw))
            self.recorder.add("apply", **facts, outcome=outcome, edition=edition)
            return outcome == "confirmed"

    async def apply_forever(self) -> None:
        while True:
            async with self.turn(3):
                await self.apply(self.random.choice(("", "", "unknown_key = 1\n")))

    async def join(self) -> Path | None:
        """Gives the new host's folder."""
        folder = self.options.dir / f"joined/{next(self.joins)}"
        folder.mkdir(parents=True)
        key = shutil.copy(self.file.with_name("cluster.key"), folder)
        witnesses = ",".join(f"127.0.0.1:{node.port}" for node in self.clients.cluster.witnesses[:3])
        facts = await self.run("join", "--key", key, "--witnesses", witnesses)
        self.recorder.add("join", **facts, digest=facts["status"] == 0 and digest_of(folder))
        return folder if facts["status"] == 0 else None

    async def join_forever(self) -> None:
        while True:
            async with self.turn(1):
                await self.join()

    async def watch(self, node: Node) -> Event:
        """Records the replica's alerts and bans in the addresses of the waves."""
        began = time.monotonic()
        alerts = (await self.clients.call(node, "/v1/alerts?count=60"))[1].get("alerts", [])
        facts, answer = await self.clients.call(node, "/v1/bans")
        bans = {ban["prefix"]: "response" in ban for ban in answer.get("bans", [])}
        facts.update(t0=began, flags=[], bans={each: how for each, how in bans.items() if not each.startswith("10.1.")})
        facts["unconfirmed"] = unconfirmed_in(answer)
        for alert in alerts:
            if alert["rule"] != "default" or alert["prefix"] in waves.TRACKED:
                rule, _, edition = alert["rule"].partition("_")
                facts["flags"].append([alert["prefix"] or rule, int(edition or 0), monotonic_of(alert["started"])])
        self.recorder.add("watch", **facts)
        return facts

    async def watch_forever(self) -> None:
        while True:
            await asyncio.sleep(0.05)
            await self.watch(self.random.choice(self.replicas))
            node = self.random.choice(self.clients.cluster.nodes)
            facts, status = await self.clients.call(node, "/v1/status")
            if "revision" in status:
                self.recorder.add("revision", **facts, node=node.name, revision=status["revision"])

    async def revision_at(self, node: Node) -> int:
        return (await self.clients.call(node, "/v1/status"))[1].get("revision", 0)

    @contextlib.asynccontextmanager
    async def wave(self) -> AsyncIterator[Event]:
        number = next(self.numbers)
        wave = {"t0": time.monotonic() - 2 * waves.SLOT_S, "packets": {}, **waves.deserts(number)}
        try:
            await self.routers.ask("begin", number)
            yield wave
            wave["packets"] = await self.routers.ask("end")
        finally:
            self.recorder.add("wave", **wave, t1=time.monotonic())

    async def count(self, wave: Event) -> Event:
        with self.connect() as connection:
            read = await self.read(connection, list(wave["packets"]), local=False)
        self.recorder.add("count", **read)
        return read["totals"]

    async def demand_everything(self) -> None:
        """A whole cluster has the last revision everywhere, and flags, bans and counts all of a wave."""
        nodes, deadline = some(self.random.sample(self.replicas, len(self.replicas))), time.monotonic() + PATIENCE_S
        owed: Event = {**self.latest, "t": time.monotonic()}

        async def gather(field: str, ask: Callable[[], Awaitable[object]]) -> None:
            owed[field] = await ask()
            while any(shortfall(owed)) and time.monotonic() < deadline:
                await asyncio.sleep(0.1)
                owed[field] = await ask()

        await gather("revisions", lambda: asyncio.gather(*map(self.revision_at, self.clients.cluster.nodes)))
        drops = self.clients.cluster.input_drops(self.replicas)
        async with self.wave() as owed["wave"]:
            await gather("watched", lambda: asyncio.gather(*map(self.watch, nodes)))
        if drops == self.clients.cluster.input_drops(self.replicas) and not any(shortfall(owed)):
            await gather("totals", lambda: self.count(owed["wave"]))
        self.recorder.add("owed", **owed, t1=time.monotonic())


class Features(operations.Operations):
    operators: Administrators

    def catalogue(self) -> dict[str, Callable[[], Awaitable[None]]]:
        return super().catalogue() | {"site_replaced": self.site_replaced}

    async def run(self, name: str) -> None:
        async with self.operators.wave() as wave:
            await super().run(name)
        async with self.operators.at_rest():
            await self.operators.demand_everything()
        await self.operators.count(wave)

    async def site_replaced(self) -> None:
        """A witness never returns. Its successor joins at another address, and then has to serve as one of two."""
        lost, *others = self.shuffled(self.cluster.witnesses)
        await self.kill([lost])
        await self.outlive(others, self.clients)
        async with asyncio.timeout(3 * PATIENCE_S):
            async with self.operators.at_desk:
                desk, old, lost.port = self.operators.file, lost.port, MOVED_PORT + lost.id * 100 + lost.life
                desk.write_text(desk.read_text().replace(f':{old}"', f':{lost.port}"'))
            while not (await self.operators.apply() and (folder := await self.operators.join())):
                await asyncio.sleep(0.2)
        lost.argv[lost.argv.index("--cluster") + 1], lost.data = str(folder / desk.name), folder / lost.data.name
        await self.heal()
        await self.kill(others[:1], "empty")
        await self.operators.await_progress()


if __name__ == "__main__":
    run = partial(operations.record, clients_kind=Administrators, faults_kind=Features)
    sys.exit(record_and_check(operations.make_parser(__doc__).parse_args(), run, report))
