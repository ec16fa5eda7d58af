"""A cluster in several regions, with real delay and loss between them for UDP and TCP alike.

Run its user through isolated.sh. Each host has its own namespaces and its own folder. Each region is one /24 with a
router, and the caller is a workstation in the first region. Each ingress has a border router that sends it sFlow.

    world = World(program, *example_of_the_manual())
    world.found()
    with world.flood("198.18.1.7", ["hkg1"]):
        wait_for(lambda: world.get("fra1", "/v1/alerts")["active"], "a flag")
"""

import contextlib
import csv
import ctypes
import fcntl
import http.client
import json
import multiprocessing
import os
import re
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import sys
import threading
import time
import tomllib
from collections import Counter
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

from network import Host, shell, wait_for
from wire import Way, carry

HERE = Path(__file__).resolve().parent
sys.path.append(str(HERE.parent / "cluster"))
from exporters import SAMPLED_BYTES, SflowRouter  # noqa: E402

PREFIXES = [f"198.18.{third}.0/24" for third in range(8)]
LIMIT_PPS = 20_000
SAMPLING = 50
# Each border router sends a datagram this often. It has one sample for the first prefix, or a flood's.
PACE_S = 0.01
ROLES = ("switch", "leaf", "witness", "aggregator", "replica")
CLONE_NEWNET, TUNSETIFF, IFF_TUN_NO_PI = 0x40000000, 0x400454CA, 0x1001

Node = tuple[str, int]


def example_of_the_manual() -> tuple[str, str]:
    """The texts of hosts.csv and paths.csv."""
    hosts, paths = re.findall(r"```csv\n(.*?)```", (HERE.parents[1] / "docs/deploy.md").read_text(), re.DOTALL)
    return hosts, paths


def net_of(address: str) -> str:
    return address.rsplit(".", 1)[0]


@contextlib.contextmanager
def inside(host: Host | None) -> Iterator[None]:
    """The sockets and devices that this thread makes meanwhile are the host's, or the workstation's for None."""
    setns = ctypes.CDLL(None).setns
    with open("/proc/thread-self/ns/net") as own, open(f"/proc/{host.pid if host else 1}/ns/net") as other:
        assert setns(other.fileno(), CLONE_NEWNET) == 0
        try:
            yield
        finally:
            setns(own.fileno(), CLONE_NEWNET)


class Map:
    """The hosts, and the ways between them. `paths` must have every pair of regions."""

    def __init__(self, hosts: str, paths: str, loss: float) -> None:
        assert os.getpid() == 1, "run this through isolated.sh"
        self.rows = list(csv.DictReader(hosts.splitlines()))
        nets = {row["region"]: net_of(row["host"]) for row in self.rows}
        self.routers, tunnels = {}, {}
        shell("ip link set lo up")
        for region, net in nets.items():
            shell(f"ip link add name {region} up type bridge")
            router = self.routers[region] = Host(region, f"{net}.254", region)
            with inside(router):
                tunnels[region] = os.open("/dev/net/tun", os.O_RDWR)
                fcntl.ioctl(tunnels[region], TUNSETIFF, struct.pack("16sH", b"far", IFF_TUN_NO_PI))
            router.run("ip link set far up txqueuelen 10000; ip route add default dev far")
            router.run("echo 1 >/proc/sys/net/ipv4/ip_forward")
        first, net = next(iter(nets.items()))
        shell(f"ip address add {net}.100/24 dev {first}; ip route add default via {net}.254")
        self.hosts = {row["host"]: Host(row["name"] or row["host"], row["host"], row["region"]) for row in self.rows}
        for host in self.hosts.values():
            host.run(f"ip route add default via {net_of(host.address)}.254")
        ways: dict[str, dict[bytes, Way]] = {region: {} for region in nets}
        for path in csv.DictReader(paths.splitlines()):
            for start, end in ((path["from"], path["to"]), (path["to"], path["from"])):
                ways[start][socket.inet_aton(f"{nets[end]}.0")[:3]] = Way(tunnels[end], float(path["rtt_ms"]) / 2000)
        for region in nets:
            multiprocessing.Process(target=carry, args=(tunnels[region], ways[region], loss), daemon=True).start()

    def cut(self, region: str) -> None:
        """Nothing enters or leaves it, and nobody is told."""
        self.routers[region].run("nft 'table ip cut { chain out { type filter hook forward priority 0; drop; }; }'")

    def heal(self) -> None:
        for router in self.routers.values():
            router.run("nft flush ruleset")


class World(Map):
    """It plans the cluster in the folder `cluster`. Edit the files there if need be, and then call found()."""

    def __init__(self, program: str, hosts: str, paths: str, loss: float = 0.001) -> None:
        super().__init__(hosts, paths, loss)
        self.program, self.file, self.rules = program, Path("cluster/cluster.toml"), Path("cluster/rules.toml")
        self.processes: dict[Node, subprocess.Popen[bytes]] = {}
        for name, text in {"hosts.csv": hosts, "paths.csv": paths, "prefixes.txt": "\n".join(PREFIXES)}.items():
            Path(name).write_text(text)
        shell(f"cc -shared -fPIC -o synchronised.so {HERE}/synchronised.c")
        lists = ["--prefixes=prefixes.txt", "--hosts-file=hosts.csv", "--paths-file=paths.csv"]
        subprocess.run([program, "init", "--dir=cluster", "--data-dir=/srv", *lists], check=True)
        self.ingresses = [replica["name"] for replica in self.cluster()["replica"]]
        self.borders: dict[str, SflowRouter] = {}
        tables = '\n[[input]]\nsflow = "0.0.0.0:6343"\n'
        for number, name in enumerate(self.ingresses):
            with inside(self.host_of(name)):
                self.borders[name] = SflowRouter(f"127.0.1.{number + 1}", [("127.0.0.1", 6343)], SAMPLING)
            tables += f'\n[[exporter]]\nfrom = "{self.borders[name].address}"\nowner = {number}\nsends = "sflow"\n'
            tables += f'border_ports = "all"\nsampling = {SAMPLING}\ntimeout_ms = 0\n'
        self.file.write_text(self.file.read_text() + tables)
        self.rules.write_text(f"version = 1\n\n[detect]\npps = {LIMIT_PPS}\ndetect_within_ms = 1000\n")
        for host in self.hosts.values():
            (self.folder_of(host) / "data").mkdir(parents=True)
            host.run(f"mount --bind {self.folder_of(host)}/data /srv")
        # The samples that have been sent, by prefix, and what each datagram adds, by ingress and victim.
        self.sent: Counter[str] = Counter()
        self.floods: dict[tuple[str, str], int] = {}
        self.sending = threading.Lock()

    def cluster(self) -> dict[str, Any]:
        return tomllib.loads(self.file.read_text())

    def nodes(self, region: str | None = None, roles: Iterable[str] = ROLES) -> list[Node]:
        cluster = self.cluster()
        listed = [(role, id, node) for role in roles for id, node in enumerate(cluster.get(role, []))]
        return [(role, id) for role, id, node in listed if region in (None, node.get("region"))]

    def spec_of(self, node: Node | str) -> dict[str, Any]:
        """Here and below, an ingress's name stands for its replica."""
        role, id = ("replica", self.ingresses.index(node)) if isinstance(node, str) else node
        return self.cluster()[role][id]

    def host_of(self, node: Node | str) -> Host:
        return self.hosts[self.spec_of(node)["address"].split(":")[0]]

    def folder_of(self, host: Host) -> Path:
        """A file "unsynchronised" in it makes the host's clock that."""
        return Path("hosts", host.name).resolve()

    def push_files(self) -> None:
        for host in self.hosts.values():
            shutil.copytree("cluster", self.folder_of(host) / "cluster", dirs_exist_ok=True)

    def start(self, nodes: Iterable[Node]) -> None:
        options = os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"
        for role, id in nodes:
            host = self.host_of((role, id))
            setting = [f"--chdir={self.folder_of(host)}", f"LD_PRELOAD={Path.cwd()}/synchronised.so"]
            command = [self.program, role, f"--cluster={self.file}", f"--id={id}"]
            with open(f"{role}-{id}.log", "a") as log:
                self.processes[role, id] = subprocess.Popen(
                    [*host.enter, "env", *setting, f"ASAN_OPTIONS={options}", *command], stdout=log, stderr=log
                )

    def stop(self, nodes: list[Node], number: signal.Signals = signal.SIGKILL) -> list[int]:
        """Returns their exit statuses."""
        for node in nodes:
            self.processes[node].send_signal(number)
        return [self.processes.pop(node).wait() for node in nodes]

    def found(self) -> None:
        """Starts every node and the border routers, and waits until all are ready."""
        self.push_files()
        self.start(self.nodes())
        self.run("found")
        self.push_files()
        self.await_ready(self.nodes())
        threading.Thread(target=self.keep_sending, daemon=True).start()

    def await_ready(self, nodes: Iterable[Node]) -> None:
        for node in nodes:
            wait_for(lambda node=node: self.call(node, "/readyz")[0] == 200, f"{node} to be ready")

    def run(self, *arguments: str, at: str | None = None, status: int | None = 0) -> subprocess.CompletedProcess[str]:
        """A command with the workstation's files, there or on an ingress's host. With no `status`, any will do."""
        command = [*(self.host_of(at).enter if at else []), self.program, *arguments, f"--cluster={self.file}"]
        result = subprocess.run(command, capture_output=True, text=True)
        assert status in (None, result.returncode), f"{arguments}: {result.returncode}\n{result.stdout}{result.stderr}"
        return result

    def call(self, node: Node | str, path: str, body: object = None) -> tuple[int, Any]:
        """From the node's own host, so a cut is not in the way. The status is 0 if it does not answer."""
        headers = {"Authorization": f"Bearer {Path('cluster/api-token').read_text().strip()}"}
        trust = ssl.create_default_context(cafile="cluster/ca.pem")
        with contextlib.closing(http.client.HTTPSConnection(self.spec_of(node)["http"], context=trust)) as connection:
            try:
                with inside(self.host_of(node)):
                    connection.connect()
                connection.request("GET" if body is None else "POST", path, body and json.dumps(body), headers)
                response = connection.getresponse()
                is_json = response.getheader("Content-Type") == "application/json"
                return response.status, json.load(response) if is_json else response.read().decode()
            except (OSError, http.client.HTTPException):
                return 0, None

    def get(self, node: Node | str, path: str) -> Any:
        status, answer = self.call(node, path)
        assert status == 200, (node, path, status, answer)
        return answer

    def keep_sending(self) -> None:
        while True:
            with self.sending:
                usual = {(name, PREFIXES[0].replace("0/24", "1")): 1 for name in self.ingresses}
                for (name, victim), samples in (usual | self.floods).items():
                    self.borders[name].send(victim, [(1, 1, 2)] * samples)
                    self.sent[f"{net_of(victim)}.0/24"] += samples
            time.sleep(PACE_S)

    @contextlib.contextmanager
    def flood(self, victim: str, ingresses: list[str], times: float = 4) -> Iterator[None]:
        """Each of the ingresses brings about so many times the limit, and less while the cores are busy."""
        self.floods |= {(name, victim): round(times * LIMIT_PPS * PACE_S / SAMPLING) for name in ingresses}
        try:
            yield
        finally:
            self.floods = {key: samples for key, samples in self.floods.items() if key[1] != victim}

    def totals(self, ingress: str) -> dict[str, tuple[int, int]] | None:
        status, answer = self.call(ingress, "/v1/totals?" + "&".join(f"prefix={prefix}" for prefix in PREFIXES))
        return {one["prefix"]: (one["bytes"], one["packets"]) for one in answer["totals"]} if status == 200 else None

    def await_exact_totals(self) -> None:
        """The border routers pause meanwhile."""
        with self.sending:
            packets = {prefix: self.sent[prefix] * SAMPLING for prefix in PREFIXES}
            exact = {prefix: (count * SAMPLED_BYTES, count) for prefix, count in packets.items()}
            for name in self.ingresses:
                wait_for(lambda name=name: self.totals(name) == exact, f"exact totals at {name}")
