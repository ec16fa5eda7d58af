"""A small cluster in a network namespace of its own, and senders of frames and sFlow. Needs root."""
import atexit
import json
import os
import random
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
import traceback
import urllib.parse
import urllib.request
from ipaddress import ip_address
from pathlib import Path

CONTROL = "--control" in sys.argv
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
MACS = bytes.fromhex("020000000001" "020000000002")


def give_up(reason: str):
    print(f"could not be set up: {' '.join(reason.split())}")
    sys.exit(2)


def verdict(shows: bool, text: str):
    print(("BUG: " if shows else "ok: ") + text)
    sys.exit(1 if shows else 0)


def until(check, seconds: float, pause: float = 0.1):
    """The first true result of check(), or its last."""
    deadline = time.monotonic() + seconds
    while not (value := check()) and time.monotonic() < deadline:
        time.sleep(pause)
    return value


def ip(*words: str) -> None:
    for line in words:
        done = subprocess.run(["ip", *line.split()], capture_output=True, text=True)
        if done.returncode:
            give_up(f"ip {line}: {done.stderr}")


def _failed(*error) -> None:
    traceback.print_exception(*error)
    print("could not be set up: the script failed", flush=True)
    atexit._run_exitfuncs()
    os._exit(2)


class Site:
    """Make it first: it starts the script again inside the namespace."""

    def __init__(self) -> None:
        if "OWN_NETWORK" not in os.environ:
            os.execvpe(
                "unshare", ["unshare", "-n", "-m", sys.executable, "-B", *sys.argv], {**os.environ, "OWN_NETWORK": "1"}
            )
        sys.excepthook = _failed
        ip("link set lo up")
        self.program = str(Path(os.environ.get("TALLYCAST", "build/release/tallycast")).resolve())
        self.root, self.nodes = Path(tempfile.mkdtemp()), {}
        self.file = self.root / "cluster/cluster.toml"
        atexit.register(self.close)
        signal.signal(signal.SIGTERM, lambda *_: give_up("stopped before a verdict"))

    def close(self) -> None:
        self.stop(signal.SIGKILL)
        shutil.rmtree(self.root, ignore_errors=True)

    def stop(self, how: int = signal.SIGTERM) -> None:
        for name in reversed(list(self.nodes)):
            node = self.nodes.pop(name)
            node.send_signal(how)
            node.wait(30)

    def init(
        self, prefixes: list[str], rules: str, inputs: str = "", replicas: int = 1, aggregators: bool = False
    ) -> None:
        """Replica i is on 127.0.0.(21+i). With `[actions]` in the rules, `json_lines` may be "bans.jsonl"."""
        (self.root / "prefixes.txt").write_text("\n".join(prefixes) + "\n")
        servers = "127.0.0.11,127.0.0.12,127.0.0.13"
        done = subprocess.run(
            [
                self.program,
                "init",
                "--dir",
                "cluster",
                "--prefixes",
                "prefixes.txt",
                "--data-dir",
                self.root / "data",
                "--switches",
                "127.0.0.11,127.0.0.12",
                "--witnesses",
                servers,
                "--aggregators",
                servers if aggregators else "0",
                "--replicas",
                ",".join(f"in{i}=127.0.0.{21 + i}" for i in range(replicas)),
            ],
            cwd=self.root,
            capture_output=True,
            text=True,
        )
        if done.returncode:
            give_up(f"init: {done.stderr}")
        self.file.write_text(f"{self.file.read_text()}\n{inputs}\n")
        self.rules(rules)

    def rules(self, text: str) -> None:
        (self.root / "cluster/rules.toml").write_text(f"version = 1\n{text}\n")

    def spawn(self, role: str, i: int, before: tuple = ()) -> None:
        with (self.root / f"{role}{i}.log").open("a") as log:
            self.nodes[role, i] = subprocess.Popen(
                [*before, self.program, role, "--cluster", self.file, "--id", str(i)], stdout=log, stderr=log
            )

    def start(self, must: bool = True, before: tuple = ()) -> bool:
        spec = tomllib.loads(self.file.read_text())
        for role in ("switch", "witness", "aggregator", "replica"):
            for i in range(len(spec.get(role, []))):
                self.spawn(role, i, before)
        replicas = range(len(spec["replica"]))
        until(lambda: all(map(self.ready, replicas)) or self.nodes["replica", 0].poll() is not None, 30)
        ready = all(map(self.ready, replicas))
        if must and not ready:
            give_up(f"the cluster never became ready: {self.log('replica0')[-300:]}")
        time.sleep(0.5)
        return ready

    def log(self, name: str) -> str:
        return (self.root / f"{name}.log").read_text()

    def ready(self, replica: int = 0) -> bool:
        return self.get("status", replica).get("ready", False)

    def get(self, name: str, replica: int = 0, body: dict | None = None) -> dict:
        """A replica's answer, or nothing."""
        address = tomllib.loads(self.file.read_text())["replica"][replica]["http"]
        token = (self.file.parent / "api-token").read_text().strip()
        request = urllib.request.Request(
            f"http://{address}/v1/{name}",
            json.dumps(body).encode() if body else None,
            {"Authorization": f"Bearer {token}", "Content-Type": "application/json"},
        )
        try:
            with OPENER.open(request, timeout=4) as reply:
                return json.load(reply)
        except OSError:
            return {}

    def alerts(self, replica: int = 0) -> list[dict]:
        return self.get("alerts", replica).get("alerts", [])

    def bans(self) -> list[str]:
        return [ban["prefix"] for ban in self.get("bans").get("bans", [])]

    def detection(self, replica: int = 0) -> dict:
        return self.get("status", replica)["detection"]

    def total(self, prefix: str, replica: int = 0) -> tuple[int, int]:
        """Bytes and packets."""
        total = self.get("totals?" + urllib.parse.urlencode({"prefix": prefix}), replica)["totals"][0]
        return total["bytes"], total["packets"]

    def run(self, *words: str) -> subprocess.CompletedProcess:
        """Its stdout has the errors too."""
        return subprocess.run(
            [self.program, *words, "--cluster", self.file],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            timeout=60,
        )


def checksum(data: bytes) -> bytes:
    total = sum(struct.unpack(f"!{(len(data) + 1) // 2}H", data + bytes(len(data) % 2)))
    while total >> 16:
        total = (total & 0xFFFF) + (total >> 16)
    return struct.pack("!H", ~total & 0xFFFF)


def ipv4(to: str, protocol: int, load: bytes, source: str = "100.64.0.9") -> bytes:
    head = struct.pack("!BBHHHBB", 0x45, 0, 20 + len(load), 0, 0x4000, 64, protocol)
    ends = ip_address(source).packed + ip_address(to).packed
    return head + checksum(head + ends) + ends + load


def udp(to: str, size: int = 100) -> bytes:
    """An Ethernet frame with `size` IP bytes."""
    return MACS + b"\x08\x00" + ipv4(to, 17, struct.pack("!4H", 123, 4444, size - 20, 0).ljust(size - 20, b"\0"))


class Exporter:
    """An sFlow agent on loopback. Its sequence numbers, sample pools and uptime are true."""

    def __init__(self, agent: int = 1, replica: int = 0) -> None:
        self.agent, self.number, self.pools, self.born = agent, 0, {}, time.monotonic() - 1000
        self.socket, self.to = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), (f"127.0.0.{21 + replica}", 6343)

    def sample(self, frame: bytes, rate: int, port: int = 1, header: int = 128, length: int | None = None) -> bytes:
        taken = frame[:header]
        record = struct.pack(">4I", 1, length or len(frame) + 4, 4, len(taken)) + taken + bytes(-len(taken) % 4)
        count = self.pools[port] = self.pools.get(port, 0) + 1
        body = struct.pack(">10I", count, port, rate, count * rate % 2**32, 0, port, 99, 1, 1, len(record)) + record
        return struct.pack(">2I", 1, len(body)) + body

    def datagram(self, samples: list[bytes]) -> bytes:
        self.number += 1
        uptime = int((time.monotonic() - self.born) * 1000)
        return struct.pack(">7I", 5, 1, 0x0AFF0000 + self.agent, 0, self.number, uptime, len(samples)) + b"".join(
            samples
        )

    def send(self, samples: list[bytes]) -> None:
        for at in range(0, len(samples), 7):
            self.socket.sendto(self.datagram(samples[at : at + 7]), self.to)


class Stream:
    """Calls `send` `per_second` times a second on a thread, for at most two minutes. Set `per_second` to change it.
    After a stall it catches up by at most 30 ms."""

    def __init__(self, send, per_second: float, at_random: bool = False) -> None:
        self.per_second, self.sent = per_second, 0
        threading.Thread(target=self._run, args=(send, at_random), daemon=True).start()

    def _run(self, send, at_random: bool) -> None:
        began = last = time.monotonic()
        due = 0.0
        while last - began < 120:
            time.sleep(0.001)
            now = time.monotonic()
            due, last = due + min(now - last, 0.03) * self.per_second, now
            while due >= 1:
                due -= random.expovariate(1) if at_random else 1
                try:
                    send()
                    self.sent += 1
                except OSError:
                    pass
