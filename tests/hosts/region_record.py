"""Records what clients send and get in three regions while nodes fail, and checks it against the promises.

    tests/hosts/isolated.sh python3 -B $PWD/tests/hosts/region_record.py --tallycast $PWD/PROGRAM --dir $PWD/kept

It is not part of the test suite. journal/runs/outside-check-regions.md says what it judges.
"""

import argparse
import asyncio
import contextlib
import itertools
import os
import shutil
import socket
import ssl
import subprocess
import sys
import time
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

from network import Host
from world import World, example_of_the_manual, inside, net_of

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "history"))
from clients import Clients, Connection  # noqa: E402
from cluster import Cluster, Node, exporter_table, rules  # noqa: E402
from record import CROWD_KEY, FIRST_FLOOD_KEY, TOPICS, VERSION, WANDERING_KEY, Event, Recorder  # noqa: E402
from record import address_of, open_history, prefix_of  # noqa: E402
from region_checks import LIMIT_PPS, SLOT_S, report  # noqa: E402
from run import ledger_keys, sample_forever  # noqa: E402
from strikes import Strikes  # noqa: E402
from traffic import UNTRACKED, Exporter, Worker, datagram  # noqa: E402

MORE_HOSTS = "198.51.100.22,ingress,america,dal,dal1\n203.0.113.22,ingress,asia,tyo,tyo1\n"
SFLOW_PORT = 6343
PACKETS_AT_LIMIT = round(LIMIT_PPS * SLOT_S)
HARMLESS_PACKETS = int(0.9 * PACKETS_AT_LIMIT)
OWN_KEYS = range(WANDERING_KEY + 1, WANDERING_KEY + 7)  # Each enters by one ingress.
MOST_MEMORY = 8 << 30
FAULTS = "calm,region_cut,core_lost,one_way,replicas_killed,replicas_paused,cores_in_turn,core_paused,restarts_in_cut"


@dataclass(eq=False, kw_only=True)
class FarNode(Node):
    host: Host
    region: str
    trust: ssl.SSLContext

    async def connect(self) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        """From its own host, so that both sides of a cut are recorded."""
        with inside(self.host):
            link = socket.socket()
        link.setblocking(False)
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        await asyncio.get_running_loop().sock_connect(link, (self.host.address, self.port))
        return await asyncio.open_connection(sock=link, ssl=self.trust, server_hostname=self.host.address)


@dataclass
class Flood:
    key: int
    shares: dict[int, float]  # Of the limit, by host.
    ingresses: list[int]
    length: int
    slots: list[float] = field(default_factory=list)


class Borders:
    """One sFlow router for each ingress. A slot that they wake too late for is left out, so they send no burst."""

    def __init__(self, hosts: list[Host]) -> None:
        self.sockets = []
        for host in hosts:
            with inside(host):
                self.sockets.append(socket.socket(type=socket.SOCK_DGRAM))
        self.exporters = [Exporter(number, 0) for number in range(len(hosts))]
        self.floods: list[Flood] = []
        self.ended: list[Flood] = []
        self.sent: Counter[tuple[int, int]] = Counter()
        self.running = False
        self.turn = itertools.count()
        with contextlib.suppress(PermissionError):
            os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))

    def next_slot(self) -> None:
        time.sleep(SLOT_S - time.monotonic() % SLOT_S)
        now, everywhere = time.monotonic(), list(range(len(self.sockets)))
        flows = [(key, 1, 1, [ingress]) for ingress, key in enumerate(OWN_KEYS)]
        flows += [(CROWD_KEY, 1, HARMLESS_PACKETS, everywhere)]
        flows += [(WANDERING_KEY, 1, HARMLESS_PACKETS, [int(now * 7) * 5 % len(everywhere)])]
        flows *= self.running
        for flood in self.floods:
            flood.slots.append(now)
            flows += [(flood.key, h, round(s * PACKETS_AT_LIMIT), flood.ingresses) for h, s in flood.shares.items()]
        self.ended += [flood for flood in self.floods if len(flood.slots) == flood.length]
        self.floods = [flood for flood in self.floods if len(flood.slots) < flood.length]
        addresses, turn = [[UNTRACKED] for _ in everywhere], next(self.turn)
        for key, host, packets, ingresses in flows:
            for place, ingress in enumerate(ingresses):
                count = (packets + (turn + place) % len(ingresses)) // len(ingresses)
                addresses[ingress] += [address_of(key) | host] * count
                self.sent[key, ingress] += count
        for link, exporter, samples in zip(self.sockets, self.exporters, addresses):
            link.sendto(exporter.stamp(datagram(samples)), ("127.0.0.1", SFLOW_PORT))

    def begin(self, flood: Flood) -> None:
        self.floods.append(flood)

    def resume(self) -> None:
        self.running = True

    def rest(self) -> tuple[Counter[tuple[int, int]], list[Flood]]:
        """Gives what was sent since the last rest, by key and ingress."""
        result = self.sent, [flood for flood in self.ended + self.floods if flood.slots]
        self.running, self.sent, self.floods, self.ended = False, Counter(), [], []
        return result


def plan(options: argparse.Namespace, keys: int) -> tuple[World, list[FarNode]]:
    """The manual's map with two ingresses in each region. One takes updates, and the other sums."""
    hosts, paths = example_of_the_manual()
    world = World(options.tallycast, hosts + MORE_HOSTS, paths, options.loss)
    shutil.rmtree("cluster")
    Path("prefixes.txt").write_text("\n".join(map(prefix_of, range(keys))))
    text = rules(LIMIT_PPS, Path("/srv/lines"))
    Path("rules.toml").write_text(text.replace("[detect]\n", "[detect]\ndetect_within_ms = 1000\n"))
    files = ["--prefixes=prefixes.txt", "--hosts-file=hosts.csv", "--paths-file=paths.csv", "--rules=rules.toml"]
    shape = ["--dir=cluster", "--data-dir=/srv", f"--topics={TOPICS}", "--spare-keys=0"]
    subprocess.run([options.tallycast, "init", *files, *shape], check=True, stdout=subprocess.DEVNULL)
    text = world.file.read_text()
    for name in ("fra1", "chi1", "hkg1"):
        before, table = text.split(f'name = "{name}"')
        text = before + f'name = "{name}"' + table.replace('takes = "sums"', 'takes = "updates"', 1)
    text += f'\n[[input]]\nsflow = "127.0.0.1:{SFLOW_PORT}"\n'
    for id in range(options.replicas):
        text += exporter_table("127.0.0.1", id, agent=f"0.0.0.{id + 1}", timeout_ms=0)
    world.file.write_text(text)
    world.push_files()
    trust, nodes = ssl.create_default_context(cafile="cluster/ca.pem"), []
    for role, id in world.nodes():
        spec, host = world.spec_of((role, id)), world.host_of((role, id))
        argv = [*host.enter, "env", f"--chdir={world.folder_of(host)}", f"LD_PRELOAD={Path.cwd()}/synchronised.so"]
        argv += [options.tallycast, role, f"--cluster={world.file}", f"--id={id}"]
        data, port = world.folder_of(host) / f"data/{role}-{id}", int(spec["http"].split(":")[1])
        place = {"host": host, "region": spec["region"], "trust": trust}
        nodes.append(FarNode(role, id, port, argv, data, Path(f"{role}-{id}.log"), **place))
    return world, nodes


class FarClients(Clients):
    def some_keys(self) -> list[int]:
        """The routers' keys grow in every tick, so they show an understated age soonest."""
        return [*super().some_keys(), CROWD_KEY, *OWN_KEYS]

    async def watch_forever(self, node: Node) -> None:
        connection = Connection(node, self.token)
        for turn in itertools.count():
            facts, status = await connection.call("/v1/status")
            if facts["status"] == 200:
                self.recorder.add("said", **facts, detection=status.get("detection"), problems=status.get("problems"))
            if turn % 2:
                await self.read_alerts(node)
            await asyncio.sleep(0.25)


class RegionFaults(Strikes):
    def __init__(self, world: World, clients: FarClients, seed: int) -> None:
        super().__init__(clients.cluster, seed)
        self.world, self.clients, self.recorder = world, clients, clients.recorder
        self.borders = Worker(Borders, [node.host for node in self.cluster.replicas])
        self.flood_keys = itertools.count(FIRST_FLOOD_KEY)
        self.regions = list(world.routers)

    def of(self, region: str, *roles: str) -> list[Node]:
        return [node for node in self.cluster.nodes if node.region == region and node.role in roles]

    def core(self, region: str) -> list[Node]:
        return self.of(region, "switch", "aggregator", "witness")

    def one_of_each_kind(self) -> list[Node]:
        ids = [self.world.ingresses.index(self.random.choice(names)) for names in self.kinds()]
        return [self.cluster.replicas[id] for id in ids]

    def kinds(self) -> list[list[str]]:
        replicas = self.world.cluster()["replica"]
        return [[each["name"] for each in replicas if each["takes"] == kind] for kind in ("updates", "sums")]

    async def drop(self, region: str, only: str = "") -> None:
        self.recorder.add("link", is_cut=True, t=time.monotonic(), region=region, only=only)
        rule = f"nft 'table ip cut {{ chain out {{ type filter hook forward priority 0; {only} drop; }}; }}'"
        await asyncio.to_thread(self.world.routers[region].run, rule)

    async def heal(self) -> None:
        await asyncio.to_thread(self.world.heal)
        self.recorder.add("link", is_cut=False, t=time.monotonic())

    async def calm(self) -> None:
        await asyncio.sleep(4)

    async def region_cut(self) -> None:
        await self.drop(self.regions[0])
        await asyncio.sleep(self.random.choice((3, 13)))

    async def core_lost(self) -> None:
        await self.kill(self.core(self.regions[0]), "empty")
        await asyncio.sleep(self.random.choice((2, 6)))

    async def one_way(self) -> None:
        """From one region to one other, or to both."""
        source, *others = self.regions
        for targets, share in ((others[:1], 100), (others, 30), (others, 100)):
            nets = ",".join(f"{net_of(self.world.routers[target].address)}.0/24" for target in targets)
            await self.drop(source, f"ip daddr {{ {nets} }} numgen random mod 101 <= {share}")
            await asyncio.sleep(4)
            await self.heal()

    async def replicas_killed(self) -> None:
        replicas = self.one_of_each_kind()
        for disk in ("kept", "empty"):
            await self.kill(replicas, disk)
            await self.hold(2)
            await self.cluster.start(replicas)
            await self.hold(4)

    async def replicas_paused(self) -> None:
        for seconds in (0.2, 1, 3):
            await self.cluster.pause(replicas := self.one_of_each_kind())
            await asyncio.sleep(seconds)
            await self.cluster.start(replicas)
            await asyncio.sleep(1.5)

    async def cores_in_turn(self) -> None:
        """The second is lost as the first returns. Only the first loses its disks."""
        first, second, _ = map(self.core, self.regions)
        await self.kill(first, "empty")
        await asyncio.sleep(4)
        await self.cluster.start(first)
        await self.hold(1)
        await self.kill(second)
        await asyncio.sleep(4)

    async def core_paused(self) -> None:
        await self.cluster.pause(self.core(self.regions[0]))
        await asyncio.sleep(4)

    async def restarts_in_cut(self) -> None:
        """A replica and a switch beyond the cut, and the witness there with an empty disk."""
        await self.drop(region := self.regions[0])
        await asyncio.sleep(2)
        await self.kill(
            [self.random.choice(self.of(region, role)) for role in ("replica", "switch", "witness")], "empty"
        )
        await self.cluster.start(self.cluster.nodes)
        await asyncio.sleep(3)

    async def flood_until(self, done: asyncio.Event) -> None:
        """No one region has the limit of a thin flood. A long one has a bystander in its prefix."""
        everywhere = [node.id for node in self.cluster.replicas]
        for turn in itertools.count():
            local = [node.id for node in self.of(self.regions[turn // 2 % 3], "replica")]
            shares, length = ({1: 2, 2: 0.875}, 1000) if turn % 9 == 4 else ({1: 2}, 50)
            flood = Flood(next(self.flood_keys), shares, local if turn % 2 else everywhere, length)
            await self.borders.ask("begin", flood)
            await asyncio.sleep(0.3)
            if done.is_set():
                return

    def harm(self) -> list[tuple[int, int]]:
        """Each replica's life, and the datagrams for which its input had no room."""
        found = []
        for node in self.cluster.replicas:
            rows = [line.split() for line in Path(f"/proc/{node.host.pid}/net/udp").read_text().splitlines()]
            found.append((node.life, sum(int(row[-1]) for row in rows if row[1].endswith(f":{SFLOW_PORT:04X}"))))
        return found

    async def run(self, name: str) -> None:
        self.random.shuffle(self.regions)
        began, before, done = time.monotonic(), self.harm(), asyncio.Event()
        print(name, self.regions, flush=True)
        self.clients.publishing = True
        await self.borders.ask("resume")
        flooding = asyncio.create_task(self.flood_until(done))
        await asyncio.sleep(1.5)
        await getattr(self, name)()
        await self.heal()
        await self.cluster.start(self.cluster.nodes)
        await self.clients.wait_until_ready(self.cluster.nodes)
        await asyncio.sleep(3)
        done.set()
        await flooding
        self.clients.publishing = False
        sent, floods = await self.borders.ask("rest")
        self.recorder.add("fault", name=name, regions=self.regions, t0=began, t1=time.monotonic())
        for flood in floods:
            packets = sum(count for (key, _), count in sent.items() if key == flood.key)
            hosts = [(host, share * SLOT_S * 1000) for host, share in flood.shares.items()]
            self.recorder.add("traffic", **vars(flood), packets=packets, hosts=hosts, during=name)
        harmed = [id for id, (then, now) in enumerate(zip(before, self.harm())) if then != now]
        await self.settle(name, [[*pair, count] for pair, count in sent.items()], harmed)

    async def settle(self, during: str, sent: list[list[int]], harmed: list[int]) -> None:
        """Waits until all replicas have had the same totals for two seconds."""
        while self.clients.in_flight:
            await asyncio.sleep(0.01)
        keys = sorted({*range(CROWD_KEY), *itertools.chain(*self.clients.used), *(key for key, _, _ in sent)})
        began, rounds = time.monotonic(), []
        since = began
        while time.monotonic() < min(since + 2, began + 30):
            rounds.append(await asyncio.gather(*(self.clients.read_all(n, keys) for n in self.cluster.replicas)))
            if not all(totals and totals == rounds[-1][0] for each in rounds[-2:] for totals in each):
                since = time.monotonic()
            await asyncio.sleep(0.25)
        outcome: Event = {"totals": rounds[-1][0], "agreed_s": since - began, "sent": sent, "harmed": harmed}
        self.recorder.add("settle", t=began, during=during, **outcome)


async def guard_memory(cluster: Cluster) -> None:
    while True:
        pages = sum(int(Path(f"/proc/{pid}/statm").read_text().split()[1]) for pid in cluster.pids().values())
        if pages * os.sysconf("SC_PAGE_SIZE") > MOST_MEMORY:
            raise MemoryError("the nodes use over 8 GiB")
        await asyncio.sleep(0.5)


async def record(options: argparse.Namespace, world: World, cluster: Cluster, ledgers: range) -> None:
    token = Path("cluster/api-token").read_text().strip()
    clients = FarClients(cluster, token, ledgers, 120, options.seed)
    clients.bounds_ms = [0, 100, 200, 300, 500, 2000]
    clients.widths = (0, 2, 4, 5)  # So that all publishers at once stay under 0.9 of the limit.
    await cluster.start(cluster.nodes)
    await asyncio.to_thread(world.run, "found")
    world.push_files()
    await clients.wait_until_ready(cluster.nodes)
    faults = RegionFaults(world, clients, options.seed)
    async with asyncio.TaskGroup() as group:
        loops = [sample_forever(cluster), guard_memory(cluster)]
        for node in cluster.replicas:
            loops += [clients.publish_forever(node), clients.read_forever(node), clients.watch_forever(node)]
        loops += [clients.read_bans_forever(node) for node in cluster.replicas[::2]]
        tasks = [group.create_task(loop) for loop in loops]
        await asyncio.sleep(2)
        for name in options.faults.split(","):
            await faults.run(name)
        cluster.recorder.add("end", t=time.monotonic())
        for task in tasks:
            task.cancel()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--tallycast", help="the program's full path; without it, --dir is only checked again")
    parser.add_argument("--dir", type=Path, required=True, help="the full path of a new folder for the run")
    parser.add_argument("--seed", type=int, default=1, help="chooses the regions and replicas that fail")
    parser.add_argument("--faults", default=FAULTS, help=f"in this order [{FAULTS}]")
    parser.add_argument("--loss", type=float, default=0.001, help="the share of packets lost between regions")
    parser.set_defaults(replicas=len(OWN_KEYS), seconds=600)
    options = parser.parse_args()
    if options.tallycast:
        options.dir.mkdir()
        os.chdir(options.dir)
        ledgers, recorder = ledger_keys(options), Recorder(Path("history"))
        shape = {"first_ledger": ledgers.start, "sums": True, "shards": 1}
        recorder.add("setup", version=VERSION, t=time.monotonic(), command=sys.argv[1:], **shape)
        world, nodes = plan(options, ledgers.stop)
        try:
            asyncio.run(record(options, world, Cluster(nodes, recorder), ledgers))
        except* TimeoutError:
            print("The run ended early, because a node did not become ready.")
        finally:
            recorder.flush()
    return report(open_history(options.dir / "history"))


if __name__ == "__main__":
    sys.exit(main())
