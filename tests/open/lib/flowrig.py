"""A cluster with one replica that takes flows, and a router that writes IPFIX or NetFlow 9 or 5."""
import atexit
import json
import os
import shutil
import socket
import struct
import subprocess
import sys
import tempfile
import time
import tomllib
import traceback
import urllib.request
from ipaddress import ip_address
from pathlib import Path

CONTROL = "--control" in sys.argv
COLLECTOR = ("127.0.0.21", 4739)
ROUTER = '[[exporter]]\nfrom = "127.0.0.1"\nsends = "flows"\nborder_ports = "all"\ntimeout_ms = 1000\n'
NET, HOST, OTHER_NET, OTHER, CLIENT = "10.0.1.0/24", "10.0.1.9", "10.0.2.0/24", "10.0.2.9", "100.64.0.9"
# A template is a list of (element, size). REVERSE + n is the reverse of element n under RFC 5103.
REVERSE = 0x8000
BYTES, PACKETS, PROTOCOL, FLAGS, SPORT, SOURCE, INPUT, DPORT, TO, OUTPUT, DIRECTION = (
    1,
    2,
    4,
    6,
    7,
    8,
    10,
    11,
    12,
    14,
    61,
)
KEYS = [
    (SOURCE, 4),
    (TO, 4),
    (BYTES, 8),
    (PACKETS, 8),
    (PROTOCOL, 1),
    (FLAGS, 1),
    (SPORT, 2),
    (DPORT, 2),
    (INPUT, 4),
    (OUTPUT, 4),
]
TIMES = {9: [(22, 4), (21, 4)], 10: [(152, 8), (153, 8)]}
NETFLOW5 = [
    (SOURCE, 4),
    (TO, 4),
    (0, 4),
    (INPUT, 2),
    (OUTPUT, 2),
    (PACKETS, 4),
    (BYTES, 4),
    (22, 4),
    (21, 4),
    (SPORT, 2),
    (DPORT, 2),
    (0, 1),
    (FLAGS, 1),
    (PROTOCOL, 1),
    (0, 9),
]


def give_up(reason):
    print(f"could not judge: {reason}")
    sys.exit(2)


def verdict(shows, text):
    print(("BUG: " if shows else "ok: ") + text)
    sys.exit(1 if shows else 0)


def _failed(*error):
    traceback.print_exception(*error)
    print("could not judge: the script failed", flush=True)
    atexit._run_exitfuncs()
    os._exit(2)


sys.excepthook = _failed


def ticks(seconds, step=0.1):
    """Never runs faster than one turn for each step, so a stall cannot raise a rate."""
    for turn in range(round(seconds / step)):
        time.sleep(step)
        yield turn


class Site:
    """The limit is 10,000 packets a second."""

    def __init__(self, input="", rules="", flowspec=False, prefixes=(NET, OTHER_NET)):
        self.program = str(Path(os.environ.get("TALLYCAST", "build/release/tallycast")).resolve())
        self.root, self.children = Path(tempfile.mkdtemp()), []
        atexit.register(self.close)
        (self.root / "prefixes.txt").write_text("\n".join(prefixes) + "\n")
        subprocess.run(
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
                "127.0.0.11,127.0.0.12,127.0.0.13",
                "--aggregators",
                "0",
                "--replicas",
                "in0=127.0.0.21",
            ],
            cwd=self.root,
            check=True,
            capture_output=True,
        )
        self.file = self.root / "cluster/cluster.toml"
        self.file.write_text(
            self.file.read_text() + '\n[[input]]\nipfix = "%s:%d"\n' % COLLECTOR + ROUTER + input + "\n"
        )
        rules = f'version = 1\n[detect]\npps = 10000\n{rules}\n[actions]\njson_lines = "{self.root}/actions"\n'
        if flowspec:
            os.mkfifo(self.file.parent / "commands")
            rules += '[actions.exabgp]\npipe = "commands"\nflowspec = true\n'
        (self.file.parent / "rules.toml").write_text(rules)
        self.spec = tomllib.loads(self.file.read_text())
        for role in ("switch", "witness"):
            for id in range(len(self.spec[role])):
                self.spawn([self.program, role, "--cluster", self.file, "--id", str(id)])
        if flowspec:
            self.start_bgp()
        self.start_replica()

    def start_bgp(self):
        """ExaBGP, and a GoBGP router for it, on loopback."""
        families = ("ipv4-unicast", "ipv6-unicast", "ipv4-flowspec", "ipv6-flowspec")
        (self.root / "router.toml").write_text(
            '[global.config]\nas = 65001\nrouter-id = "10.0.0.1"\nlocal-address-list = ["127.0.0.1"]\n[[neighbors]]\n'
            'config = { neighbor-address = "127.0.0.10", peer-as = 65001 }\ntransport.config.passive-mode = true\n'
            + "".join(f'[[neighbors.afi-safis]]\nconfig.afi-safi-name = "{name}"\n' for name in families)
        )
        (self.root / "exabgp.conf").write_text(
            f"process tallycast {{\n run {self.program} exabgp {self.file.parent}/commands;\n encoder"
            " text;\n}\nneighbor 127.0.0.1 {\n router-id 10.0.0.2;\n local-address 127.0.0.10;\n local-as 65001;\n"
            " peer-as 65001;\n family { ipv4 unicast; ipv6 unicast; ipv4 flow; ipv6 flow; }\n api { processes ["
            " tallycast ]; }\n}\n"
        )
        self.spawn(["gobgpd", "-f", "router.toml", "--pprof-disable", "--api-hosts=127.0.0.1:50051"])
        time.sleep(1)
        self.spawn(
            ["exabgp", self.root / "exabgp.conf"],
            env={**os.environ, "exabgp_daemon_user": "root", "exabgp_api_cli": "false"},
        )
        for _ in ticks(40, 0.3):
            if (
                "Establ"
                in subprocess.run(["gobgp", "-u", "127.0.0.1", "neighbor"], capture_output=True, text=True).stdout
            ):
                return
        give_up("no BGP session")

    def start_replica(self):
        self.replica = self.spawn([self.program, "replica", "--cluster", self.file, "--id", "0"])
        for _ in ticks(40):
            try:
                if self.get("status")["ready"]:
                    return time.sleep(0.5)
            except OSError:
                if self.replica.poll() is not None:
                    break
        give_up("the replica is not ready: " + " ".join((self.root / "log").read_text()[-400:].split()))

    def spawn(self, words, **more):
        with (self.root / "log").open("a") as log:
            self.children.append(subprocess.Popen(words, stdout=log, stderr=log, cwd=self.root, **more))
        return self.children[-1]

    def close(self):
        for child in self.children:
            child.kill()
            child.wait()
        shutil.rmtree(self.root, ignore_errors=True)

    def get(self, name):
        token = (self.file.parent / "api-token").read_text().strip()
        request = urllib.request.Request(
            f"http://{self.spec['replica'][0]['http']}/v1/{name}", headers={"Authorization": f"Bearer {token}"}
        )
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=5) as reply:
            return json.load(reply)

    def packets(self, prefix=NET):
        time.sleep(1.5)
        for _ in ticks(5):
            try:
                return self.get(f"totals?prefix={prefix}")["totals"][0]["packets"]
            except OSError:
                pass
        give_up("the replica gives no totals")

    def bans(self):
        return [ban["prefix"] for ban in self.get("bans")["bans"]]

    def state(self):
        return self.get("status")["detection"]["state"]

    def faults(self):
        """The causes in `status`, apart from those that any healthy exporter of flows has."""
        return sorted(
            set(self.get("status")["detection"]["causes"]) - {"long_intervals", "sampled", "sampling", "sparse_samples"}
        )

    def actions(self):
        file = self.root / "actions"
        return [json.loads(line) for line in file.read_text().splitlines()] if file.exists() else []

    def expect_no_ban(self, traffic):
        total, bans = self.packets(), self.bans()
        verdict(
            bans,
            (
                f"expected no ban for {traffic} under a limit of 10,000 pps; got bans {bans}, {total:,} packets, faults"
                f" {self.faults()}"
            ),
        )


class Router:
    """Its sequence numbers, uptime and clock are true. Template 256 is KEYS, its times and `more`, unless `fields`
    is given."""

    def __init__(self, version=10, domain=1, port=0, more=(), fields=None, uptime=1000):
        self.version, self.domain, self.number, self.born = version, domain, 0, time.time() - uptime
        self.layouts = {256: NETFLOW5 if version == 5 else fields or KEYS + TIMES[version] + list(more)}
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.socket.bind(("127.0.0.1", port))

    def uptime(self, when):
        return int((when - self.born) * 1000) % 2**32

    def send(self, body, records):
        now = time.time()
        if self.version == 5:
            head = struct.pack("!2H4I2H", 5, records, self.uptime(now), int(now), int(now % 1 * 1e9), self.number, 0, 0)
        elif self.version == 9:
            head = struct.pack("!2H4I", 9, max(records, 1), self.uptime(now), int(now), self.number, self.domain)
        else:
            head = struct.pack("!2H3I", 10, 16 + len(body), int(now), self.number, self.domain)
        self.number += 1 if self.version == 9 else records
        self.socket.sendto(head + body, COLLECTOR)

    @staticmethod
    def set(id, body):
        return struct.pack("!2H", id, 4 + len(body) + -len(body) % 4) + body + bytes(-len(body) % 4)

    @staticmethod
    def specifiers(fields):
        return b"".join(
            struct.pack("!2H", *field[:2]) + struct.pack("!I", 29305) * (field[0] >= REVERSE) for field in fields
        )

    def templates(self):
        body = b"".join(
            struct.pack("!2H", id, len(fields)) + self.specifiers(fields) for id, fields in self.layouts.items()
        )
        if self.version != 5:
            self.send(self.set(0 if self.version == 9 else 2, body), 0)

    def options(self, scopes, values, id=300):
        """An options template and one record. Both lists hold (element, size, value)."""
        fields = scopes + values
        counts = (4 * len(scopes), 4 * len(values)) if self.version == 9 else (len(fields), len(scopes))
        self.send(
            self.set(1 if self.version == 9 else 3, struct.pack("!3H", id, *counts) + self.specifiers(fields))
            + self.set(id, b"".join(value.to_bytes(size, "big") for _, size, value in fields)),
            1,
        )

    def record(self, packets, values={}, age=0.1, ended=0.0, id=256):
        """A flow of UDP to HOST, whose first and last packets passed `age` and `ended` seconds ago."""
        first, last = time.time() - age, time.time() - ended
        known = {
            SOURCE: CLIENT,
            TO: HOST,
            BYTES: 100 * packets,
            PACKETS: packets,
            PROTOCOL: 17,
            SPORT: 5000,
            DPORT: 6000,
            INPUT: 1,
            OUTPUT: 2,
            22: self.uptime(first),
            21: self.uptime(last),
            152: int(first * 1000),
            153: int(last * 1000),
            **values,
        }
        fields = [(known.get(element, 0), size) for element, size in self.layouts[id]]
        return b"".join(
            ip_address(value).packed if isinstance(value, str) else value.to_bytes(size, "big")
            for value, size in fields
        )

    def records(self, records, id=256):
        self.send(b"".join(records) if self.version == 5 else self.set(id, b"".join(records)), len(records))

    def flow(self, packets, values={}, id=256, **times):
        self.records([self.record(packets, values, id=id, **times)], id)


def rules_for(site, router, values):
    """Sends a flood of 100,000 pps, and gives the filter of each route that is announced. A blackhole's is empty."""
    for turn in ticks(7):
        router.templates()
        router.flow(10_000, values)
    routes = [action.get("filter", {}) for action in site.actions() if action["action"] == "announce"]
    return routes or give_up("no route was announced")
