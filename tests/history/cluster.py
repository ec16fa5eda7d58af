"""The processes of a cluster, their disks and their network. Everything done to them is recorded."""

import asyncio
import contextlib
import ctypes
import ipaddress
import json
import os
import re
import shutil
import signal
import subprocess
import threading
import time
from argparse import Namespace
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from record import ALLOWED_KEY, CONFIRM_S, HOLD_S, LINGER_S, TOPICS, Recorder, prefix_of

CLONE_NEWNET = 0x40000000
FIRST_SFLOW_PORT = 2000
FIRST_IPFIX_PORT = 3000
# A Register that names its cluster. The life is encrypted, but the same answers give a starting replica both.
# The offsets are those of docs/internals/wire.md, in bits from the UDP header.
ASKS_FOR_LIFE = "@th,232,8 20 @th,320,32 != 0"


def enter_private_network() -> bool:
    """Moves this process to a new network namespace, so that no datagram or firewall rule can touch anything else."""
    if not shutil.which("nft") or ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        return False
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    chains = [f"add chain ip faults {name} {{ type filter hook input priority 0; }}" for name in ("cuts", "lives")]
    subprocess.run(["nft", "; ".join(["add table ip faults", *chains])], check=True)
    return True


@dataclass(eq=False)
class Node:
    role: str
    id: int
    port: int
    argv: list[str]
    data: Path
    log: Path
    life: int = 0
    process: subprocess.Popen[bytes] | None = None
    paused: bool = False

    @property
    def name(self) -> str:
        return f"{self.role} {self.id}"

    @property
    def backup(self) -> Path:
        return self.data.with_suffix(".old")

    async def connect(self) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        return await asyncio.open_connection("127.0.0.1", self.port)


def thread_files(pid: int, name: str) -> Iterator[tuple[str, str]]:
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for thread in os.listdir(f"/proc/{pid}/task"):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                with open(f"/proc/{pid}/task/{thread}/{name}", "rb", buffering=0) as file:
                    yield thread, file.read(1024).decode()


def run_queue_seconds(pids: dict[str, int]) -> dict[tuple[str, str], float]:
    """How long each thread has been runnable without a core, by the kernel's count."""
    return {
        (name, thread): int(text.split()[1]) / 1e9
        for name, pid in pids.items()
        for thread, text in thread_files(pid, "schedstat")
    }


def waits_since(before: dict[tuple[str, str], float], pids: dict[str, int]) -> dict[str, float]:
    """For each node, the wait of the thread that waited longest."""
    waits: dict[str, float] = {}
    for (name, thread), seconds in run_queue_seconds(pids).items():
        waits[name] = max(waits.get(name, 0), round(seconds - before.get((name, thread), 0), 4))
    return waits


@contextlib.contextmanager
def up(options: Namespace, *arguments: object) -> Iterator[list[Node]]:
    """Runs `tallycast up` for the length of the block, and gives the nodes that it lists."""
    folder = options.dir / "cluster"
    command = [options.upgrade_from or options.tallycast, "up", "--dir", folder, *arguments]
    with (options.dir / "up.log").open("a") as log:
        process = subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, stderr=log, text=True)
    try:
        if "ready\n" not in (process.stdout or []):
            raise RuntimeError(f"`tallycast up` ended before it was ready: see {options.dir}/up.log")
        yield [
            Node(n["role"], n["id"], int(n["http"].split(":")[-1]), n["argv"], Path(n["data_dir"]), Path(n["log"]))
            for n in json.loads((folder / "nodes.json").read_text())
        ]
    finally:
        process.terminate()
        process.wait()


def rules(limit_pps: int, lines: Path) -> str:
    allowed = json.dumps([prefix_of(ALLOWED_KEY)])
    detect = f"window_ms = 20\npps = {limit_pps}\nhold_ms = {HOLD_S * 1000}\nallow = {allowed}"
    actions = f"json_lines = {json.dumps(str(lines))}\nconfirm_ms = {CONFIRM_S * 1000}\nlinger_ms = {LINGER_S * 1000}"
    return f"version = 1\n[detect]\n{detect}\n[actions]\n{actions}\n"


def exporter_table(source: str, owner: int, **keys: object) -> str:
    keys = {"from": source, "owner": owner, "sends": "sflow", "border_ports": "all", "sampling": 1, **keys}
    return "\n[[exporter]]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items())


def declare_routers(folder: Path, replicas: int) -> None:
    """Adds what earlier releases refuse. Each ingress has a router, whose agent is its id plus 1."""
    with (folder / "cluster/cluster.toml").open("a") as cluster:
        for replica in range(replicas):
            agent = str(ipaddress.IPv4Address(replica + 1))
            cluster.write(exporter_table("127.0.0.1", replica, agent=agent, sampling=[1, 2**32 - 1], timeout_ms=0))
    # An uptime gives intervals of a few ms. By default that is a standing weakness, which would excuse any late flag.
    # This changes only what `status` says, and the checks still demand 50 ms.
    file = folder / "rules.toml"
    file.write_text(file.read_text().replace("[detect]\n", "[detect]\ndetect_within_ms = 55\n"))


async def found(program: str, file: Path) -> None:
    """It waits for the witnesses to start. Those of a release that wrote version 1 begin by themselves."""
    if "\nversion = 1\n" not in file.read_text():
        command = await asyncio.create_subprocess_exec(program, "found", "--cluster", file, stdout=subprocess.DEVNULL)
        if await command.wait() != 0:
            raise TimeoutError


def create(options: Namespace, prefixes: list[str], limit_pps: int, spare_keys: int = 0) -> list[Node]:
    """Lets `up` write a cluster, then tunes it, gives each replica an sFlow port, and empties the disks."""
    prefix_file, rules_file = options.dir / "prefixes.txt", options.dir / "rules.toml"
    prefix_file.write_text("\n".join(prefixes) + "\n")
    rules_file.write_text(rules(limit_pps, options.dir / "actions.jsonl"))
    passed = ("replicas", "switches", "leaves", "aggregators", "shards", "loss", *["takes"] * bool(options.takes))
    shape = [f"--topics={TOPICS}", f"--spare-keys={spare_keys}", f"--registers={options.registers * options.shards}"]
    shape += [f"--{name}={getattr(options, name)}" for name in passed]
    with up(options, *shape, "--prefixes", prefix_file, "--rules", rules_file) as nodes:
        path = options.dir / "cluster/cluster.toml"
    # It begins anew on empty disks, for which a founded cluster would wait.
    text = re.sub(r"(?m)^(identity|founded) = .*\n", "", path.read_text())
    for setting in [f"counters_start={options.counters_start}", *options.tune]:
        text, found = re.subn(rf"(?m)^{re.escape(setting.split('=')[0])} = .*$", setting, text)
        if not found:
            text = text.replace("[tuning]\n", f"[tuning]\n{setting}\n")
    for replica in range(options.replicas):
        text += f'\n[[input]]\nreplicas = [{replica}]\nsflow = "127.0.0.1:{FIRST_SFLOW_PORT + replica}"\n'
    for node in nodes:
        if options.leaf_hosts and options.leaves and node.role in ("leaf", "replica"):
            host = f"127.0.1.{1 + node.id % options.leaves}"
            text = text.replace(f'address = "127.0.0.1:{node.port}"', f'address = "{host}:{node.port}"')
    path.write_text(text)
    if not options.upgrade_from:
        declare_routers(options.dir, options.replicas)
    for node in nodes:
        replace_folder(node.data, None)
    return nodes


def as_snapshot(folder: Path) -> None:
    """Has a copy of a witness's folder pass for the folder itself, so that only other nodes can show it to be old."""
    if (folder / "birth").exists():
        (folder / "birth").write_text("1\nunborn\n")


def replace_folder(folder: Path, source: Path | None) -> None:
    if folder.exists():
        shutil.rmtree(folder)
    if source and source.exists():
        as_snapshot(shutil.copytree(source, folder))
    else:
        folder.mkdir()


class Cluster:
    def __init__(self, nodes: list[Node], recorder: Recorder) -> None:
        self.nodes = nodes
        self.recorder = recorder
        roles = ("switch", "leaf", "witness", "aggregator", "replica")
        self.switches, self.leaves, self.witnesses, self.aggregators, self.replicas = (
            [node for node in nodes if node.role == role] for role in roles
        )
        self.shards = len(self.witnesses) // 3

    def in_shard(self, nodes: list[Node], shard: int) -> list[Node]:
        """Of all the witnesses."""
        each = len(nodes) // self.shards
        return nodes[shard * each : (shard + 1) * each]

    def replicas_of(self, leaf: Node) -> list[Node]:
        return self.replicas[leaf.id :: len(self.leaves)]

    def note(self, node: Node, action: str, **more: object) -> None:
        self.recorder.add("node", node=node.name, life=node.life, action=action, t=time.monotonic(), **more)

    async def start(self, nodes: list[Node]) -> None:
        """Starts those that are dead and wakes those that are paused. Each is noted before it can act."""
        for node in nodes:
            if not node.process:
                node.life += 1
                self.note(node, "start")
                # In this process's group, a paused node would be resumed when the shell that began the group exits.
                argv = ["setpriv", "--pdeathsig", "KILL", *node.argv]
                with node.log.open("a") as log:
                    node.process = subprocess.Popen(
                        argv, stdin=subprocess.DEVNULL, stdout=log, stderr=log, process_group=0
                    )
                await asyncio.sleep(0)
            elif node.paused:
                self.note(node, "resume")
                node.process.send_signal(signal.SIGCONT)
            node.paused = False

    async def stop(self, nodes: list[Node], how: signal.Signals = signal.SIGKILL) -> None:
        """Signals all at once. Each is noted once it is gone."""
        self.note_crashes()
        running = [(node, node.process) for node in nodes if node.process]
        for node, process in running:
            node.process = None
            process.send_signal(how)
        for node, process in running:
            while process.poll() is None:
                await asyncio.sleep(0.002)
            self.note(node, "stop", signal=int(how), code=process.returncode)

    async def pause(self, nodes: list[Node]) -> None:
        """Each is noted once all of its threads stand still."""
        for node in nodes:
            if node.process:
                node.process.send_signal(signal.SIGSTOP)
                node.paused = True
        for node in nodes:
            while node.process and any(
                stat.rsplit(") ")[-1][0] not in "TZ" for _, stat in thread_files(node.process.pid, "stat")
            ):
                await asyncio.sleep(0.002)
            self.note(node, "pause")

    @contextlib.contextmanager
    def rationed(self, nodes: list[Node], stopped_s: float, period_s: float) -> Iterator[None]:
        """Stops the nodes at the start of each period of the monotonic clock, as a CPU quota would."""
        processes, done = [node.process for node in nodes if node.process], threading.Event()

        def ration() -> None:
            while not done.wait(period_s - time.monotonic() % period_s):
                for how, wait_s in ((signal.SIGSTOP, stopped_s), (signal.SIGCONT, 0)):
                    for process in processes:
                        os.kill(process.pid, how)
                    time.sleep(wait_s)

        thread = threading.Thread(target=ration)
        thread.start()
        try:
            yield
        finally:
            done.set()
            thread.join()

    def note_crashes(self) -> None:
        for node in self.nodes:
            if node.process and node.process.poll() is not None:
                self.note(node, "crash", code=node.process.returncode)
                node.process = None

    def note_sanitizer_reports(self) -> None:
        """An exit status would hide those of a node that was being killed or stopped anyway."""
        for node in self.nodes:
            for report in re.findall(r"SUMMARY: \w+Sanitizer.*", node.log.read_text(errors="replace")):
                self.note(node, "crash", report=report)

    async def cut(self, senders: list[Node], receivers: list[Node], only: str = "", chain: str = "cuts") -> None:
        """Drops datagrams in one direction: all, or `only` those that nft matches. HTTP and sFlow still pass."""
        source, target = (",".join(str(node.port) for node in side) for side in (senders, receivers))
        self.recorder.add("link", is_cut=True, t=time.monotonic())
        await self.firewall(f"add rule ip faults {chain} udp sport {{{source}}} udp dport {{{target}}} {only} drop")

    async def heal(self, chain: str = "") -> None:
        await self.firewall(f"flush chain ip faults {chain}" if chain else "flush table ip faults")
        if not chain:
            self.recorder.add("link", is_cut=False, t=time.monotonic())

    @contextlib.contextmanager
    def queued(self, senders: list[Node], bytes_per_s: int, queue_s: float) -> Iterator[None]:
        """Gives the datagrams of each sender a slow link with a queue, which ignores their class."""
        lines = ["qdisc add dev lo root handle 1: htb direct_qlen 100000"]
        for number, node in enumerate(senders, 2):
            link, udp = f"1:{number:x}", f"match ip protocol 17 0xff match ip sport {node.port} 0xffff"
            lines += [
                f"class add dev lo parent 1: classid {link} htb rate {bytes_per_s}bps quantum 1500",
                f"qdisc add dev lo parent {link} bfifo limit {round(bytes_per_s * queue_s)}",
                f"filter add dev lo parent 1: protocol ip prio 1 u32 {udp} flowid {link}",
            ]
        subprocess.run(["tc", "-batch", "-"], input="\n".join(lines), text=True, check=True)
        try:
            yield
        finally:
            subprocess.run(["tc", "qdisc", "del", "dev", "lo", "root"], check=True)

    async def firewall(self, command: str) -> None:
        await asyncio.to_thread(subprocess.run, ["nft", command], check=True)

    def input_drops(self, replicas: list[Node]) -> int:
        """The datagrams for which these replicas' inputs had no room, by the kernel's count."""
        ports = {first + node.id for node in replicas for first in (FIRST_SFLOW_PORT, FIRST_IPFIX_PORT)}
        sockets = [line.split() for line in Path("/proc/net/udp").read_text().splitlines()[1:]]
        return sum(int(fields[-1]) for fields in sockets if int(fields[1].split(":")[1], 16) in ports)

    def pids(self) -> dict[str, int]:
        return {node.name: node.process.pid for node in self.nodes if node.process}

    def sample(self) -> None:
        self.note_crashes()
        for node in self.nodes:
            if node.process:
                with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # Files come and go.
                    self.recorder.add("usage", node=node.name, life=node.life, **usage(node.process.pid, node.data))


def usage(pid: int, data: Path) -> dict[str, float]:
    stat = Path(f"/proc/{pid}/stat").read_text().rsplit(") ")[-1].split()
    return {
        "t": time.monotonic(),
        "cpu_s": (int(stat[11]) + int(stat[12])) / os.sysconf("SC_CLK_TCK"),
        "memory": int(stat[21]) * os.sysconf("SC_PAGE_SIZE"),
        "descriptors": len(os.listdir(f"/proc/{pid}/fd")),
        "disk": sum(path.stat().st_size for path in data.iterdir()),
    }
