#!/usr/bin/env python3
"""Records and checks the flags, followed totals and outcomes of the C library under faults. See README.md."""

import argparse
import asyncio
import json
import sys
import time
from collections import Counter
from pathlib import Path

from cluster import Cluster, Node, found
from flag_checks import LIMIT_PPS, report, shortfall
from library import PATIENCE_S, LibraryFaults, create
from operations import make_parser
from record import VERSION, Recorder, open_history
from run import record_and_check


class FlagFaults(LibraryFaults):
    def __init__(self, cluster: Cluster, folder: Path, seed: int) -> None:
        super().__init__(cluster, folder, seed)
        self.taken = Counter[Path]()
        self.last_peeks: dict[int, tuple[float, str]] = {}

    def take_records(self) -> None:
        """A kill can cut the last line short."""
        for path in sorted(self.folder.glob("run-*.jsonl")):
            for line in path.read_bytes()[self.taken[path] :].split(b"\n")[:-1]:
                self.taken[path] += len(line) + 1
                event = json.loads(line)
                self.cluster.recorder.add(kind := event.pop("kind"), **event)
                if kind == "peek":
                    self.last_peeks[int(event["run"].split("-")[0])] = event["t0"], event["run"]
        self.cluster.recorder.flush()

    def is_ready(self, node: Node, since: float) -> bool:
        if node.role != "replica":
            return super().is_ready(node, since)
        self.take_records()
        return self.last_peeks.get(node.id, (0,))[0] > since

    async def await_flags(self) -> None:
        await self.restore()
        since, runs = time.monotonic(), [run for _, run in self.last_peeks.values()]
        self.cluster.recorder.add("whole", t=since, runs=runs)
        history = open_history(self.cluster.recorder.folder)
        while any(any(shortfall(history, run, since)) for run in runs) and time.monotonic() < since + PATIENCE_S:
            await asyncio.sleep(0.5)
            self.take_records()


async def record(options: argparse.Namespace) -> None:
    recorder = Recorder(options.dir / "history")
    recorder.add("setup", version=VERSION, t=time.monotonic(), command=sys.argv[1:])
    cluster, file = Cluster(create(options), recorder), options.dir / "cluster.toml"
    file.write_text(file.read_text() + f'[[limit]]\nvariable = "counts"\npackets_per_s = {LIMIT_PPS}\nhold_ms = 200\n')
    program = [sys.executable, "-B", Path(__file__).with_name("polling_replica.py"), options.library.resolve()]
    for node in cluster.replicas:
        node.argv = list(map(str, [*program, options.dir, node.id, options.replicas]))
    faults = FlagFaults(cluster, options.dir, options.seed)
    names = options.faults.split(",") if options.faults else [n for n in faults.catalogue() if "spray" not in n]
    try:
        await cluster.start(cluster.nodes)
        await found(options.tallycast, file)
        await faults.await_flags()
        for name in faults.random.sample(names, len(names)):
            recorder.add("fault", name=name, t0=time.monotonic())
            await faults.catalogue()[name]()
            await faults.await_flags()
        recorder.add("end", t=time.monotonic())
    except TimeoutError:
        print("The run ended early, because a node did not become ready.")
    finally:
        await cluster.stop(cluster.nodes)
        faults.take_records()


if __name__ == "__main__":
    parser = make_parser(__doc__)
    parser.add_argument("--library", type=Path, default=Path("build/release/src/libtallycast.so"), help="the C library")
    sys.exit(record_and_check(parser.parse_args(), record, report))
