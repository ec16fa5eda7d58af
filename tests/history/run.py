#!/usr/bin/env python3
"""Records what clients see of a real cluster under faults, and checks it against the promises. See README.md."""

import argparse
import asyncio
import json
import shutil
import signal
import sys
import tempfile
import time
from collections.abc import Callable, Coroutine
from pathlib import Path

from clients import Clients, ledger_stride, monotonic_of
from cluster import Cluster, create, declare_routers, enter_private_network, found, replace_folder
from detection_faults import DetectionFaults
from faults import Faults
from orders import give_forever
from probes import Probes
from record import FIRST_FLOOD_KEY, MOST_KEYS, TOPICS, VERSION, History, Recorder, open_history, prefix_of
from report import report
from traffic import limit_pps

SKIPPED = 77


def ledger_keys(options: argparse.Namespace) -> range:
    """They come last, and end where every topic has equally many keys."""
    first = FIRST_FLOOD_KEY + TOPICS * (256 + int(options.seconds))
    return range(first, first + ledger_stride(options.replicas) * (32 + int(options.seconds / 4)))


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--tallycast", type=Path, default=Path("build/release/tallycast"), help="the program")
    add("--upgrade-from", type=Path, metavar="PROGRAM", help="an older release, which makes and first runs the cluster")
    add("--dir", type=Path, help="a new folder to keep the run in; otherwise a temporary one, kept after a breach")
    add("--check", type=Path, metavar="DIR", help="only check the run that was kept there")
    add("--seed", type=int, default=1, help="chooses the faults")
    add("--replicas", type=int, default=8, help="from 2 to 400")
    add("--seconds", type=float, default=60, help="how long new faults are begun")
    add("--counters-start", type=int, default=0, help="where sequence and update numbers start")
    add("--switches", type=int, default=2, help="as for `tallycast up`")
    add("--leaves", type=int, default=2, help="as for `tallycast up`")
    add("--leaf-hosts", action="store_true", help="give each leaf and its replicas a loopback address of their own")
    add("--aggregators", type=int, default=0, help="with any, the replicas take sums")
    add("--takes", choices=("updates", "sums"), help="as for `tallycast up`")
    add("--shards", type=int, default=1, choices=(1, 2, 4, 8), help="as for `tallycast up`")
    add("--registers", type=int, default=6, help="for each shard; the default forces evictions")
    add("--loss", type=float, default=0, help="as for `tallycast up`")
    add("--tune", action="append", default=[], metavar="KEY=VALUE", help="a tuning key of the cluster file")
    add("--rate", type=float, default=400, help="the most publishes a second, over all replicas")
    add("--spray", type=float, default=1e6, help="the samples a second of a spray, over all replicas")
    add("--faults", help="names from faults.py and detection_faults.py, with commas; each runs at least once")
    add("--survivors-after", type=float, metavar="SECONDS", help="from then on, node 0 of each role is never killed")
    add("--no-deadlines", action="store_true", help="report missed time bounds without failing")
    options = parser.parse_args()
    if not 2 <= options.replicas <= 400 or not 0 <= options.seconds <= 3600 or options.rate <= 0:
        parser.error("--replicas is from 2 to 400, --seconds is at most 3600, and --rate is above 0")
    if ledger_keys(options).stop > MOST_KEYS:
        parser.error("there are not enough keys for so long a run with so many replicas")
    if options.dir and options.dir.exists():
        parser.error(f"{options.dir} already exists")
    return options


async def sample_forever(cluster: Cluster) -> None:
    while True:
        cluster.sample()
        cluster.recorder.flush()
        await asyncio.sleep(2)


async def inject(options: argparse.Namespace, faults: Faults) -> None:
    """Goes through the faults in shuffled rounds, so that a run of any length has about as many of each."""
    began = time.monotonic()
    names = options.faults.split(",") if options.faults else list(faults.catalogue())
    required = len(names) if options.faults else 0
    deck: list[str] = []
    while required > 0 or time.monotonic() < began + options.seconds:
        if options.survivors_after is not None and time.monotonic() > began + options.survivors_after:
            faults.survivors = [node for node in faults.cluster.nodes if node.id == 0]
        deck = deck or faults.random.sample(names, len(names))
        await faults.run(deck.pop())
        required -= 1


async def upgrade(options: argparse.Namespace, faults: Faults) -> None:
    """The older release leaves several lives, checkpoints and old copies. Then all is stopped, and started anew."""
    for name in ("replicas_restarted", "spray", "witness_disks_in_turn", "everything_killed"):
        await faults.run(name)
    cluster = faults.cluster
    await faults.settle("before the upgrade")
    for nodes in (cluster.replicas, cluster.nodes):
        await cluster.stop(nodes, signal.SIGTERM)
    declare_routers(options.dir, options.replicas)
    faults.clients.states_times = True
    for node in cluster.nodes:
        node.argv[0] = options.tallycast
    cluster.recorder.add("fault", name="upgrade", t0=time.monotonic(), t1=time.monotonic())
    await faults.restore()
    await faults.settle("after the upgrade")


async def exercise(options: argparse.Namespace, clients: Clients) -> None:
    cluster = clients.cluster
    clients.states_times = not options.upgrade_from
    probes = Probes(clients, options.spray)
    faults = DetectionFaults(probes, options.seed)
    await cluster.start(cluster.nodes)
    await found(options.tallycast, options.dir / "cluster/cluster.toml")
    await faults.restore()
    for node in cluster.witnesses:
        await cluster.pause([node])
        replace_folder(node.backup, node.data)
        await cluster.start([node])
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(sample_forever(cluster))]
        for node in cluster.replicas:
            tasks += [group.create_task(clients.publish_forever(node)), group.create_task(clients.read_forever(node))]
        tasks += [group.create_task(clients.read_bans_forever(node)) for node in cluster.replicas[:4]]
        await probes.resume()
        await faults.run("calm")
        if options.upgrade_from:
            await upgrade(options, faults)
        tasks.append(group.create_task(give_forever(clients, options.seed)))
        await inject(options, faults)
        await faults.run("calm")
        await probes.await_recovery("the end")
        await probes.settle("the end", cluster.replicas)
        for node in cluster.nodes:
            cluster.recorder.add("status", node=node.name, answer=(await clients.call(node, "/v1/status"))[1])
        for group_of_nodes in (cluster.replicas, cluster.nodes):
            await cluster.stop(group_of_nodes, signal.SIGTERM)
        while clients.in_flight:
            await asyncio.sleep(0.01)
        for task in tasks:
            task.cancel()


async def record(options: argparse.Namespace) -> None:
    ledgers = ledger_keys(options)
    recorder = Recorder(options.dir / "history")
    sums = options.aggregators > 0 and options.takes != "updates"
    shape = {"first_ledger": ledgers.start, "sums": sums, "shards": options.shards}
    recorder.add("setup", version=VERSION, t=time.monotonic(), command=sys.argv[1:], **shape)
    nodes = create(options, [prefix_of(key) for key in range(ledgers.stop)], limit_pps(options.replicas))
    cluster = Cluster(nodes, recorder)
    token = (options.dir / "cluster/api-token").read_text().strip()
    try:
        await exercise(options, Clients(cluster, token, ledgers, options.rate, options.seed))
        recorder.add("end", t=time.monotonic())
    except* TimeoutError:
        print("The run ended early, because a node did not become ready.")
    finally:
        await cluster.stop(nodes)
        cluster.note_sanitizer_reports()
        lines = options.dir / "actions.jsonl"
        for line in map(json.loads, lines.read_text().splitlines() if lines.exists() else []):
            recorder.add("action", **line, t=monotonic_of(line["time"]))
        recorder.flush()


def record_and_check(
    options: argparse.Namespace,
    run: Callable[[argparse.Namespace], Coroutine[None, None, None]],
    check: Callable[[History], int],
) -> int:
    """Gives the exit status."""
    if options.check:
        return check(open_history(options.check / "history"))
    if not enter_private_network():
        print("Skipped: this needs nft, and the right to make a network namespace.")
        return SKIPPED
    signal.signal(signal.SIGTERM, lambda *_: signal.raise_signal(signal.SIGINT))
    temporary = not options.dir
    options.dir = Path(tempfile.mkdtemp(prefix="history-")) if temporary else options.dir.resolve()
    options.dir.mkdir(parents=True, exist_ok=True)
    options.tallycast = shutil.copy(options.tallycast, options.dir)  # A rebuild must not change the run.
    asyncio.run(run(options))
    failed = check(open_history(options.dir / "history"))
    if temporary and not failed:
        shutil.rmtree(options.dir)
    else:
        print(f"The history and the logs are in {options.dir}")
    return failed


def main() -> int:
    options = parse_options()
    return record_and_check(options, record, lambda history: report(history, options.no_deadlines))


if __name__ == "__main__":
    sys.exit(main())
