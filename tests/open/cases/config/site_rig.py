"""A cluster as docs/deploy.md builds it. Each host has a network namespace, an address and a folder of its own.

The script itself is the operator's workstation, and `site.desk` is its copy of the cluster's folder.
"""
import http.client
import json
import os
import re
import shutil
import signal
import ssl
import struct
import subprocess
import sys
import tempfile
import time
import tomllib
import traceback
from pathlib import Path

BIN = os.path.abspath(os.environ.get("TALLYCAST", "build/release/tallycast"))
CONTROL = "--control" in sys.argv
ROLES = ("switch", "leaf", "witness", "aggregator", "replica")
HOSTS = {name: f"192.0.2.{i + 1}" for i, name in enumerate("abcde")}
PREFIXES = ["198.51.100.0/24", "203.0.113.0/24", "203.0.113.7/32"]
ACTING = 'version = 1\n[detect]\npps = 100000\n[actions]\njson_lines = "actions.jsonl"\n'
sleep = time.sleep


def sh(line):
    subprocess.run(line, shell=True, check=True)


def until(test, seconds):
    end = time.monotonic() + seconds
    while not test():
        if time.monotonic() > end:
            return False
        sleep(0.05)
    return True


def edit(file, old, new, count=1):
    text = file.read_text()
    assert old in text, f"{file.name} lacks {old!r}"
    file.write_text(text.replace(old, new, count))


def append(file, text):
    file.write_text(file.read_text() + text)


def last_line(text):
    return text.strip().splitlines()[-1]


def verdict(held, expected, got):
    print(f"expected {expected}; got {got}")
    return 0 if held else 1


def run(main):
    """Runs main(folder) in namespaces of its own, so that every child and mount ends with it."""
    if os.getpid() != 1:
        root = tempfile.mkdtemp(prefix="config-")
        try:
            sys.exit(
                subprocess.call(
                    ["unshare", "-nmpf", "--mount-proc", "--kill-child", sys.executable, "-uB", *sys.argv],
                    env={**os.environ, "SITE_ROOT": root},
                )
            )
        finally:
            shutil.rmtree(root, ignore_errors=True)
    os.environ.pop("TALLYCAST_TOKEN", None)
    sh("ip link set lo up")
    try:
        code = main(Path(os.environ["SITE_ROOT"]))
    except Exception as error:
        print(*traceback.format_tb(error.__traceback__), f"not judged: {error!r}", sep="")
        code = 2
    os._exit(code)


def command(*words, before=(), token=None, timeout=100, quiet=False):
    """Returns the exit status and all output."""
    done = subprocess.run(
        [*before, BIN, *map(str, words)],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        timeout=timeout,
        env={**os.environ, **({"TALLYCAST_TOKEN": token} if token else {})},
    )
    if not quiet:
        text = f"$ tallycast {' '.join(map(str, words))}\n{done.stdout}[exit {done.returncode}]"
        print(text.replace(os.environ["SITE_ROOT"] + "/", ""))
    return done.returncode, done.stdout


def request(address, path, token, body=None, ca=None, timeout=4):
    """Returns the status and the answer. The status is 0 if none came."""
    host, port = address.split(":")
    link = (
        http.client.HTTPConnection(host, int(port), timeout=timeout)
        if host.startswith("127.")
        else http.client.HTTPSConnection(
            host, int(port), timeout=timeout, context=ssl.create_default_context(cafile=ca)
        )
    )
    try:
        link.request(
            "GET" if body is None else "POST",
            path,
            None if body is None else json.dumps(body),
            {"Authorization": "Bearer " + token} if token else {},
        )
        answer = link.getresponse()
        text = answer.read()
        return answer.status, json.loads(text) if text[:1] == b"{" else {"text": text.decode()}
    except (OSError, http.client.HTTPException) as error:
        return 0, {"error": repr(error)}
    finally:
        link.close()


class Site:
    """Nodes are named as `replica@0`, and hosts by the letters a to e."""

    def __init__(self, root, switches="ab", witnesses="abc", replicas="abc", aggregators="", options=(), rules=None):
        self.root, self.desk, self.procs, self.nets = root, root / "desk", {}, {}
        self.file, self.rules = self.desk / "cluster.toml", self.desk / "rules.toml"
        sh(
            "ip link add lan address 02:00:00:00:00:01 type bridge && ip addr add 192.0.2.100/24 dev lan && ip link set"
            " lan up"
        )
        for host, address in HOSTS.items():
            net = self.nets[host] = root / f"net-{host}"
            net.touch()
            sh(f"unshare --net={net} true && ip link add to-{host} master lan up type veth peer name eth0 netns {net}")
            self.on(host, f"ip link set lo up && ip addr add {address}/24 dev eth0 && ip link set eth0 up")
        (root / "prefixes.txt").write_text("\n".join(PREFIXES) + "\n")
        words = ["--replicas", ",".join(f"in{i}={HOSTS[h]}" for i, h in enumerate(replicas))]
        for option, hosts in (("--switches", switches), ("--witnesses", witnesses), ("--aggregators", aggregators)):
            words += [option, ",".join(HOSTS[h] for h in hosts)] if hosts else []
        self.layout, self.first_rules = [*words, *options], rules or "version = 1\n\n[detect]\npps = 100000\n"
        self.init()

    def init(self):
        code, text = command(
            "init",
            "--dir",
            self.desk,
            "--prefixes",
            self.root / "prefixes.txt",
            "--data-dir",
            self.root / "data",
            *self.layout,
            quiet=True,
        )
        assert code == 0, text
        self.rules.write_text(self.first_rules)
        self.admin = (self.desk / "api-token").read_text().strip()

    def enter(self, host):
        return ["nsenter", f"--net={self.nets[host]}"]

    def on(self, host, line):
        subprocess.run([*self.enter(host), "sh", "-c", line], check=True)

    def etc(self, host):
        return self.root / f"host-{host}"

    def spec(self, node):
        role, number = node.split("@")
        return tomllib.loads(self.file.read_text())[role][int(number)]

    def host_of(self, node):
        return next(h for h, a in HOSTS.items() if self.spec(node)["address"].startswith(a + ":"))

    def data(self, node):
        return self.etc(self.host_of(node)) / self.spec(node)["data_dir"]

    def nodes(self, hosts=HOSTS, role=None):
        tables = tomllib.loads(self.file.read_text())
        names = [
            f"{r}@{i}"
            for r in ROLES
            for i, n in enumerate(tables.get(r, []))
            if not n.get("retired") and role in (None, r)
        ]
        return [n for n in names if self.host_of(n) in hosts]

    def push(self, hosts=HOSTS, source=None):
        """`push_config` of docs/deploy.md."""
        for host in hosts:
            self.etc(host).mkdir(exist_ok=True)
            for file in (source or self.desk).iterdir():
                if file.name != "api-token" and file.is_file():
                    shutil.copy(file, self.etc(host) / "part")
                    (self.etc(host) / "part").rename(self.etc(host) / file.name)

    def start(self, *nodes, host=None, before=()):
        for node in nodes:
            role, number = node.split("@")
            where = host or self.host_of(node)
            with open(self.root / f"{node}.log", "a") as log:
                self.procs[node] = subprocess.Popen(
                    [
                        *self.enter(where),
                        *before,
                        BIN,
                        role,
                        "--cluster",
                        self.etc(where) / "cluster.toml",
                        "--id",
                        number,
                    ],
                    stdout=log,
                    stderr=log,
                )

    def stop(self, *nodes, sig=signal.SIGTERM):
        for replicas in (True, False):
            some = [self.procs[n] for n in nodes if n.startswith("replica") == replicas]
            [p.send_signal(sig) for p in some]
            [p.wait(70) for p in some]

    def kill(self, *nodes):
        self.stop(*nodes, sig=signal.SIGKILL)

    def restart(self, *nodes):
        for node in nodes:
            self.stop(node)
            self.start(node)
            self.need_ready(node)

    def found(self):
        self.push()
        self.start(*self.nodes())
        self.must("found", quiet=True)
        self.push()
        self.need_ready()
        return self

    def ready(self, *nodes, seconds=30):
        return until(lambda: all(self.call(n, "/readyz", timeout=1)[0] == 200 for n in nodes or self.nodes()), seconds)

    def need_ready(self, *nodes):
        assert self.ready(*nodes), "not ready: " + self.cli("status")[1][-300:]

    def call(self, node, path, body=None, token=None, timeout=4):
        return request(
            self.spec(node)["http"], path, self.admin if token is None else token, body, self.desk / "ca.pem", timeout
        )

    def status(self, node):
        return self.call(node, "/v1/status")[1]

    def problems(self, folder=None):
        """What `status` finds, but for the remarks on timing that a busy machine causes."""
        text = self.cli("status", "--json", folder=folder, quiet=True)[1]
        found = json.JSONDecoder().raw_decode(text[text.index("{") :])[0]["problems"]
        return [
            p.replace(f"{self.root}/", "")
            for p in found
            if not re.search("priority|are stale| late|is weakened| times|not heard|clock", p)
        ]

    def cli(self, *words, folder=None, **options):
        return command(*words, "--cluster", (folder or self.desk) / "cluster.toml", **options)

    def must(self, *words, **options):
        code, text = self.cli(*words, **options)
        assert code == 0, f"{words[0]} gave {code}: {text[-300:]}"
        return text

    def add_token(self, name, role="operate", folder=None):
        return re.search(r"[0-9a-f]{64}", self.must("tokens", "add", name, "--role", role, folder=folder, quiet=True))[
            0
        ]

    def revoke(self, name, folder=None):
        self.must("tokens", "remove", name, folder=folder)
        return self.must("apply", folder=folder)

    def accepting(self, token, nodes=None):
        """The nodes that take this token."""
        return [n for n in nodes or self.nodes() if self.call(n, "/v1/status", token=token, timeout=2)[0] == 200]

    def publish(self, node, token=None, prefix=PREFIXES[0], packets=1, query=""):
        counts = [{"prefix": prefix, "bytes": 100 * packets, "packets": packets}]
        return self.call(node, "/v1/publish" + query, {"counts": counts}, token)[0]

    def flood(self, node, prefix, pps, seconds):
        """Publishes counts with their times, at this rate."""
        last = time.time()
        end = last + seconds
        while last < end:
            sleep(0.005)
            now = time.time()
            self.publish(node, None, prefix, int(pps * (now - last)), f"?from={last:.6f}&to={now:.6f}")
            last = now

    def alerts(self, node):
        return sorted({a["prefix"] for a in self.call(node, "/v1/alerts")[1]["alerts"]})

    def bans(self, node="replica@0"):
        return sorted(b["prefix"] for b in self.call(node, "/v1/bans", timeout=10)[1]["bans"])

    def log(self, node, lines=5):
        return "\n".join((self.root / f"{node}.log").read_text().splitlines()[-lines:]).replace(f"{self.root}/", "")

    def cut(self, host):
        sh(f"ip link set to-{host} nomaster")

    def heal(self, host):
        sh(f"ip link set to-{host} master lan")

    def drop(self, host, match):
        """Has the host's firewall drop what arrives and matches."""
        self.on(
            host,
            (
                "nft 'add table ip t; add chain ip t c { type filter hook input priority 0; }; add rule ip t c"
                f" {match} drop'"
            ),
        )

    def actions(self, hosts=HOSTS):
        """The JSON lines that the actors have written, as (host, action, prefix)."""
        files = [(h, self.etc(h) / "actions.jsonl") for h in hosts]
        lines = [(h, json.loads(line)) for h, file in files if file.exists() for line in file.read_text().splitlines()]
        return [(h, line["action"], line.get("prefix")) for h, line in sorted(lines, key=lambda one: one[1]["time"])]

    def add_mirror(self, host):
        self.on(host, "ip link add mirror0 up type veth peer name feed && ip link set feed up")

    def mirror(self, host, packets):
        """Starts to send frames for the first prefix into the host's mirror0, about a thousand a second."""
        header = struct.pack(
            "!BBHHHBBH4s4s", 0x45, 0, 100, 0, 0, 64, 17, 0, bytes([192, 0, 2, 200]), bytes([198, 51, 100, 5])
        )
        frame = bytes([2] * 12 + [8, 0]) + header + bytes(80)
        code = (
            "import socket, time\ns = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)\ns.bind(('feed', 0))\n"
            f"for _ in range({packets}): s.send({frame!r}); time.sleep(0.001)"
        )
        return subprocess.Popen([*self.enter(host), sys.executable, "-c", code])

    def packets(self, node="replica@0"):
        return self.call(node, "/v1/totals?prefix=" + PREFIXES[0])[1]["totals"][0]["packets"]

    def join(self, host):
        """`join_on` of docs/deploy.md."""
        shutil.rmtree(self.etc(host), ignore_errors=True)
        self.etc(host).mkdir()
        shutil.copy(self.desk / "cluster.key", self.etc(host))
        witnesses = ",".join(self.spec(f"witness@{i}")["http"] for i in range(2))
        return command(
            "join", "--key", self.etc(host) / "cluster.key", "--witnesses", witnesses, before=self.enter(host)
        )

    def copy_desk(self, name):
        """Another operator's copy of the folder."""
        return Path(shutil.copytree(self.desk, self.root / name))
