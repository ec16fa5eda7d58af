"""The hosts of site_record.py, and what can go wrong with them. Each has a network namespace and a folder."""

import argparse
import http.client
import json
import os
import random
import shutil
import signal
import ssl
import subprocess
import threading
import time
import tomllib
from collections.abc import Callable
from pathlib import Path

from cluster import as_snapshot, exporter_table

Node = tuple[str, int]
now, sleep = time.monotonic, time.sleep

KEYS, REPLICAS = 40_000, 4
HUB = "10.99.0.254"
GOBGP = ["gobgp", "-u", "127.0.0.1", "-j"]
SICK_DISK = Path(__file__).resolve().parents[1] / "open/lib/sick_disk.c"
RULES = """version = 1
[detect]
pps = 20000
hold_ms = 500
[actions]
actors = [0, 1, 2]
linger_ms = 4000
[actions.exabgp]
pipe = "/mnt/commands"
max_announcements = 1000
"""


def prefix_of(key: int) -> str:
    return f"{20 + (key >> 16)}.{key >> 8 & 255}.{key & 255}.0/24"


def until(test: Callable[[], object], seconds: float) -> bool:
    end = now() + seconds
    while not test():
        if now() > end:
            return False
        sleep(0.05)
    return True


def run(*words: object, text: str = "") -> str:
    return subprocess.run(list(map(str, words)), input=text, text=True, check=True, stdout=subprocess.PIPE).stdout


class Hosts:
    """A node sees its host's folder as /mnt. The clients' namespace routes between the hosts, and leads nowhere."""

    def __init__(self, root: Path, options: argparse.Namespace) -> None:
        self.root, self.program, self.file = root, options.tallycast, root / "operator/cluster.toml"
        counts = {"switch": 2, "leaf": options.leaves, "witness": 3 * options.shards}
        counts |= {"aggregator": 2 * options.sums, "replica": REPLICAS}
        self.nodes = [(role, id) for role, count in counts.items() for id in range(count)]
        self.processes: dict[Node, subprocess.Popen] = {}
        self.runs = dict.fromkeys(self.nodes, 0)
        self.record: list[dict] = []
        self.connections = threading.local()
        self.write_files(options)
        self.token = (root / "operator/api-token").read_text().strip()
        self.tls = ssl.create_default_context(cafile=root / "operator/ca.pem")
        self.settings = tomllib.loads(self.file.read_text())
        run("cc", "-O1", "-shared", "-fPIC", "-o", root / "sick_disk.so", SICK_DISK, "-ldl")
        self.namespaces = {node: self.connect(node) for node in self.nodes}
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        run("nft", "add table ip t; add chain ip t cuts { type filter hook postrouting priority 0; }")

    def of(self, *roles: str) -> list[Node]:
        return [node for node in self.nodes if node[0] in roles]

    def address(self, node: Node) -> str:
        return f"10.99.0.{self.nodes.index(node) + 1}"

    def folder(self, node: Node) -> Path:
        return self.root / f"{node[0]}{node[1]}"

    def note(self, what: str, **fields: object) -> None:
        self.record.append({"what": what, "t1": now(), **fields})

    def write_files(self, options: argparse.Namespace) -> None:
        (self.root / "rules.toml").write_text(RULES)
        (self.root / "prefixes").write_text("\n".join(map(prefix_of, range(KEYS))))
        words = ["--prefixes", self.root / "prefixes", "--rules", self.root / "rules.toml", "--spare-keys", 4]
        for plural in ("switches", "leaves", "witnesses", "aggregators", "replicas"):
            if nodes := [node for node in self.nodes if node[0][:3] == plural[:3]]:
                words += [f"--{plural}", ",".join(map(self.address, nodes))]
        words += ["--data-dir", "/mnt/data", "--shards", options.shards]
        run(self.program, "init", "--dir", self.file.parent, *words)
        text = self.file.read_text().replace('takes = "sums"\n', "")
        text = text.replace("[[replica]]\n", '[[replica]]\ntakes = "sums"\n', 3 * options.sums)
        text += f'\n[[variable]]\nname = "first"\nkeys = 8\ntopics = {options.shards}\n'
        text += f'\n[[input]]\nreplicas = [3]\nsflow = "{self.address(("replica", 3))}:6343"\n'
        self.file.write_text(text + exporter_table(HUB, 3, sampling=200, timeout_ms=0))
        for node in self.nodes:
            shutil.copytree(self.file.parent, self.folder(node), ignore=shutil.ignore_patterns("api-token"))
            self.set_disk(node, "-")

    def connect(self, node: Node) -> str:
        holder = subprocess.Popen(["unshare", "-n", "sh", "-c", "echo; exec sleep 1d"], stdout=subprocess.PIPE)
        holder.stdout.readline()
        link, namespace = self.folder(node).name, f"--net=/proc/{holder.pid}/ns/net"
        run("ip", "link", "add", link, "type", "veth", "peer", "name", link, "netns", holder.pid)
        ends = [(HUB, "02:00:00:00:00:01"), (self.address(node), "02:00:00:00:00:02")]
        for enter, (own, peer) in (([], ends), (["nsenter", namespace], ends[::-1])):
            steps = f"link set lo up\nlink set {link} address {own[1]} addrgenmode none\nlink set {link} up\n"
            steps += f"addr add {own[0]} peer {peer[0]} dev {link}\nneigh add {peer[0]} lladdr {peer[1]} dev {link}\n"
            run(*enter, "ip", "-batch", "-", text=steps)
        run("nsenter", namespace, "ip", "route", "add", "10.99.0.0/24", "via", HUB)
        return namespace

    def spawn(self, name: str, *words: object) -> subprocess.Popen:
        with open(self.root / f"{name}.log", "a") as log:
            return subprocess.Popen(list(map(str, words)), stdout=log, stderr=log, cwd=self.root)

    def start(self, node: Node) -> None:
        self.runs[node] += 1
        self.note("start", node=node)
        words = ["nsenter", self.namespaces[node], "unshare", "-m", "sh", "-c", 'mount --bind "$0" /mnt && exec "$@"']
        words += [self.folder(node), "env", f"LD_PRELOAD={self.root}/sick_disk.so", "SICK_FOLDER=/mnt/data"]
        words += ["SICK_STATE=/mnt/disk", self.program, node[0], "--cluster", "/mnt/cluster.toml", "--id", node[1]]
        self.processes[node] = self.spawn(self.folder(node).name, *words)

    def found(self) -> None:
        for node in self.nodes:
            self.start(node)
        run(self.program, "found", "--cluster", self.file)
        for node in self.nodes:
            Path(shutil.copy(self.file, self.folder(node) / "new")).rename(self.folder(node) / "cluster.toml")

    def start_router(self) -> None:
        text = '[global.config]\nas = 65001\nrouter-id = "10.9.0.1"\nlocal-address-list = ["127.0.0.1"]\n'
        for id in range(3):
            text += f'[[neighbors]]\nconfig = {{ neighbor-address = "127.0.0.{2 + id}", peer-as = 65001 }}\n'
            text += "transport.config.passive-mode = true\n"
        (self.root / "router.toml").write_text(text)
        self.spawn("router", "gobgpd", "-f", "router.toml", "--pprof-disable", "--api-hosts=127.0.0.1:50051")
        sleep(1)
        self.spawn("routes", *GOBGP, "monitor", "global", "rib", "-a", "ipv4")
        for id in range(3):
            os.mkfifo(pipe := self.folder(("replica", id)) / "commands")
            (file := self.root / f"exabgp{id}.conf").write_text(
                f"process tallycast {{\n run {self.program} exabgp {pipe};\n encoder text;\n}}\nneighbor 127.0.0.1 {{\n"
                f" router-id 10.0.0.{2 + id};\n local-address 127.0.0.{2 + id};\n local-as 65001;\n peer-as 65001;\n"
                " hold-time 9;\n family { ipv4 unicast; }\n api { processes [ tallycast ]; }\n}\n"
            )
            settings = ["exabgp.daemon.user=root", "exabgp.daemon.drop=false", "exabgp.api.cli=false"]
            self.spawn(f"exabgp{id}", "env", *settings, "exabgp", file)

    def announcers(self) -> dict[str, list[int]]:
        """The router's routes, each with the actors that it has it from."""
        table = json.loads(run(*GOBGP, "global", "rib", "-a", "ipv4"))
        return {prefix: [int(one["neighbor-ip"][-1]) - 2 for one in paths] for prefix, paths in table.items()}

    def routes(self) -> list[str]:
        return sorted(self.announcers())

    def set_disk(self, node: Node, state: str) -> None:
        """The node maps this file, so it must never be empty."""
        file = os.open(self.folder(node) / "disk", os.O_WRONLY | os.O_CREAT)
        os.write(file, state.encode())
        os.close(file)

    def call(self, node: Node, path: str, body: object = None, limit: float = 3, token: str = "") -> tuple[int, dict]:
        """Status 0 means no answer. Nothing is sent twice."""
        kept = vars(self.connections).setdefault("kept", {})
        run_of, connection = kept.pop(node, (None, None))
        if run_of != self.runs[node] or connection.sock is None:
            run_of = self.runs[node]
            address = self.settings[node[0]][node[1]]["http"]
            connection = http.client.HTTPSConnection(address, timeout=limit, context=self.tls)
        else:
            connection.sock.settimeout(limit)
        method, text = ("GET", None) if body is None else ("POST", json.dumps(body) if body else "")
        try:
            connection.request(method, path, text, {"Authorization": f"Bearer {token or self.token}"})
            response = connection.getresponse()
            answer = response.read()
        except (OSError, http.client.HTTPException):
            connection.close()
            return 0, {}
        kept[node] = run_of, connection
        return response.status, json.loads(answer) if answer[:1] == b"{" else {}

    def command(self, *words: object) -> tuple[int, str]:
        words = (self.program, *words, "--cluster", self.file)
        done = subprocess.run(list(map(str, words)), text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        return done.returncode, done.stdout.strip()

    def works(self) -> bool:
        body = {"counts": [{"prefix": prefix_of(key), "bytes": 1, "packets": 1} for key in (0, KEYS - 1)]}
        return all(self.call(node, "/readyz")[0] == 200 for node in self.nodes) and all(
            self.call(node, "/v1/publish?split=true", body)[0] == 200 for node in self.of("replica")
        )

    def await_recovery(self) -> bool:
        t0, ok = now(), until(self.works, 30)
        self.note("recovery", t0=t0, ok=ok, text="" if ok else self.command("status")[1])
        return ok


class Faults:
    """Each method in NAMES is a fault. They overlap until heal(), and one witness's folder at a time is spoiled."""

    NAMES = "kill,term,restart,pause,stutter,isolate,deaf,mute,link,partition,one_protocol,loss,narrow,role,power"
    NAMES += ",sick,sick,empty,old,vanish,join,reload,two_down,wait"

    def __init__(self, hosts: Hosts, seed: int) -> None:
        self.hosts, self.dice = hosts, random.Random(seed)
        self.excused: set[Node] = set()
        self.narrowed: set[Node] = set()
        self.has_spoiled = False

    def strike(self, names: list[str]) -> None:
        role = self.dice.choice(["witness", "witness", "replica", self.dice.choice(self.hosts.nodes)[0]])
        name, node = self.dice.choice(names), self.dice.choice(self.hosts.of(role))
        self.hosts.note("fault", name=name, node=node)
        getattr(self, name)(node)

    def note_exit(self, node: Node) -> None:
        code = self.hosts.processes[node].poll()
        if code is not None and (node not in self.excused or code not in (0, 1, -signal.SIGKILL, -signal.SIGTERM)):
            log = self.hosts.folder(node).with_suffix(".log").read_text()
            self.hosts.note("died", node=node, code=code, text=log[-600:])

    def kill(self, node: Node) -> None:
        self.note_exit(node)
        self.excused.add(node)
        self.hosts.processes[node].kill()
        self.hosts.processes[node].wait()
        self.hosts.note("killed", node=node)

    def term(self, node: Node) -> None:
        self.note_exit(node)
        self.excused.add(node)
        self.hosts.processes[node].terminate()
        until(lambda: self.hosts.processes[node].poll() is not None, 2)
        self.kill(node)

    def restart(self, node: Node) -> None:
        self.kill(node)
        self.hosts.start(node)

    def pause(self, node: Node) -> None:
        self.hosts.processes[node].send_signal(signal.SIGSTOP)

    def stutter(self, node: Node) -> None:
        for _ in range(8):
            self.pause(node)
            sleep(self.dice.choice([0.015, 0.04, 0.35]))
            self.hosts.processes[node].send_signal(signal.SIGCONT)
            sleep(self.dice.choice([0.002, 0.05]))

    def drop(self, rule: str) -> None:
        run("nft", f"add rule ip t cuts oifname != lo {rule} drop")

    def deaf(self, node: Node) -> None:
        self.drop(f"ip daddr {self.hosts.address(node)} ip saddr != {HUB}")

    def mute(self, node: Node) -> None:
        self.drop(f"ip saddr {self.hosts.address(node)} ip daddr != {HUB}")

    def isolate(self, node: Node) -> None:
        self.deaf(node)
        self.mute(node)
        if self.dice.random() < 0.5:
            self.drop(f"ip daddr {self.hosts.address(node)} ip protocol tcp")

    def part(self, *sides: list[Node]) -> None:
        one, other = (",".join(map(self.hosts.address, side)) for side in sides)
        self.drop(f"ip saddr {{ {one} }} ip daddr {{ {other} }}")
        self.drop(f"ip saddr {{ {other} }} ip daddr {{ {one} }}")

    def link(self, node: Node) -> None:
        self.part([node], self.dice.sample(self.hosts.of("switch", "witness"), 2))

    def partition(self, _: Node) -> None:
        nodes = self.dice.sample(self.hosts.nodes, len(self.hosts.nodes))
        self.part(nodes[::2], nodes[1::2])

    def one_protocol(self, node: Node) -> None:
        protocol = self.dice.choice(["tcp", "udp", "udp ip length > 400"])
        self.drop(f"ip daddr {self.hosts.address(node)} ip saddr != {HUB} ip protocol {protocol}")

    def loss(self, _: Node) -> None:
        self.drop(f"ip saddr != {HUB} ip daddr != {HUB} numgen random mod 100 < {self.dice.choice([3, 15, 40])}")

    def narrow(self, node: Node) -> None:
        self.narrowed.add(node)
        queue = "root tbf rate 1mbit burst 70k latency 800ms".split()
        run("tc", "qdisc", "replace", "dev", self.hosts.folder(node).name, *queue)

    def role(self, node: Node) -> None:
        for one in self.hosts.of(node[0]):
            self.kill(one)

    def power(self, _: Node) -> None:
        for node in self.hosts.nodes:
            self.kill(node)

    def sick(self, node: Node) -> None:
        self.excused.add(node)
        self.hosts.set_disk(node, state := self.dice.choice("hhsffer"))
        self.hosts.note("disk", node=node, state=state)

    def empty(self, node: Node) -> None:
        if node[0] != "witness" or not self.has_spoiled:
            self.has_spoiled |= node[0] == "witness"
            self.kill(node)
            shutil.rmtree(self.hosts.folder(node) / "data", ignore_errors=True)

    def old(self, node: Node) -> None:
        self.empty(node)
        folder = self.hosts.folder(node)
        if (folder / "old").exists() and not (folder / "data").exists():
            run("cp", "-a", folder / "old", folder / "data")
            for each in (folder / "data").iterdir():
                as_snapshot(each)

    def vanish(self, node: Node) -> None:
        if node[0] != "witness" or not self.has_spoiled:
            self.has_spoiled |= node[0] == "witness"
            shutil.rmtree(self.hosts.folder(node) / "data", ignore_errors=True)

    def join(self, node: Node) -> None:
        """The host gets its files anew, if the cluster gives them."""
        folder = self.hosts.root / f"joined-{now()}"
        folder.mkdir()
        key = shutil.copy(self.hosts.file.with_name("cluster.key"), folder)
        witnesses = ",".join(one["http"] for one in self.hosts.settings["witness"][:3])
        if self.hosts.spawn("join", self.hosts.program, "join", "--key", key, "--witnesses", witnesses).wait() == 0:
            self.kill(node)
            shutil.copytree(folder, self.hosts.folder(node), dirs_exist_ok=True)
            self.empty(node)

    def reload(self, node: Node) -> None:
        self.hosts.call(node, "/v1/reload", {})

    def two_witnesses(self) -> list[Node]:
        first = self.dice.randrange(0, len(self.hosts.of("witness")), 3)
        return self.dice.sample(self.hosts.of("witness")[first : first + 3], 2)

    def two_down(self, _: Node) -> None:
        for node in self.two_witnesses():
            self.kill(node)

    def two_empty(self, _: Node) -> None:
        """Recovery is promised only if nothing else fails, so this is not in NAMES. Use it with `--most 1`."""
        nodes = self.two_witnesses()
        for node in nodes:
            self.kill(node)
        for node in nodes:
            shutil.rmtree(self.hosts.folder(node) / "data")

    def actor_away(self, _: Node) -> None:
        """It keeps its router, and stays away for longer than an unban takes to reach that. This is not in NAMES."""
        actor = ("replica", self.dice.choice([1, 2]))
        self.part([actor], [node for node in self.hosts.nodes if node != actor])
        sleep(9)

    def wait(self, _: Node) -> None:
        """Long enough for two witnesses to outlive the third."""
        sleep(12)

    def copy_folder(self, node: Node) -> None:
        folder = self.hosts.folder(node)
        self.pause(node)
        sleep(0.02)
        shutil.rmtree(folder / "old", ignore_errors=True)
        if (folder / "data").exists():
            run("cp", "-a", folder / "data", folder / "old")
        self.hosts.processes[node].send_signal(signal.SIGCONT)

    def heal(self) -> bool:
        run("nft", "flush chain ip t cuts")
        while self.narrowed:
            run("tc", "qdisc", "del", "dev", self.hosts.folder(self.narrowed.pop()).name, "root")
        for node, process in self.hosts.processes.items():
            self.hosts.set_disk(node, "-")
            process.send_signal(signal.SIGCONT)
        # A node may take a while to exit over its disk.
        until(lambda: self.start_dead() or self.hosts.works(), 20)
        self.has_spoiled = False
        self.excused.clear()
        return self.hosts.await_recovery()

    def start_dead(self) -> None:
        for node in self.hosts.nodes:
            if self.hosts.processes[node].poll() is not None:
                self.note_exit(node)
                self.hosts.start(node)
