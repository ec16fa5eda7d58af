"""A cluster made by `init`, node by node, in namespaces of its own. Needs root."""
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
from pathlib import Path

BIN = os.path.abspath(os.environ.get("TALLYCAST", "build/release/tallycast"))
now, sleep = time.monotonic, time.sleep


def sh(line):
    subprocess.run(line, shell=True, check=True)


def isolated(main):
    """Runs main(folder) in namespaces of its own: loopback only, and every child ends with it."""
    if os.getpid() != 1:
        os.execvp("unshare", ["unshare", "-npf", "--mount-proc", "--kill-child", sys.executable, "-u", *sys.argv])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated" if os.getpid() == 1 else 0))
    sh("ip link set lo up")
    root = Path(tempfile.mkdtemp(prefix="bar-"))
    try:
        sys.exit(main(root))
    except AssertionError as error:  # Exit 2: the test could not be set up, which shows nothing.
        print("not judged:", repr(error), "line", error.__traceback__.tb_next.tb_lineno)
        sys.exit(2)
    finally:
        for child in Cluster.children:
            child.kill()
        if not os.environ.get("KEEP"):
            sleep(0.2)
            shutil.rmtree(root, ignore_errors=True)


def P(i):
    return f"{10 + (i >> 16)}.{i >> 8 & 255}.{i & 255}.0/24"


class Cluster:
    """Nodes are named (role, id), and are driven only by the CLI and HTTP."""

    children, filters = [], False

    def __init__(self, root, replicas=3, prefixes=1000, aggregators=0, leaves=0, switches=2, options="", binary=BIN):
        root.mkdir(exist_ok=True)
        self.root, self.binary, self.procs, self.runs = root, binary, {}, {}
        self.file = root / "c/cluster.toml"
        (root / "p.txt").write_text("\n".join(map(P, range(prefixes))))

        def hosts(n):
            return ",".join(["127.0.0.1"] * n)

        words = f"--switches {hosts(switches)} --witnesses {hosts(3)} --replicas {hosts(replicas)} {options}"
        words += f" --aggregators {aggregators}" * bool(aggregators) + f" --leaves {hosts(leaves)}" * bool(leaves)
        subprocess.run(
            [
                binary,
                "init",
                "--dir",
                root / "c",
                "--prefixes",
                root / "p.txt",
                "--data-dir",
                root / "d",
                *words.split(),
            ],
            check=True,
            stdout=subprocess.DEVNULL,
        )
        self.token = (root / "c/api-token").read_text().strip()
        self.load()

    def load(self):
        self.conf = tomllib.loads(self.file.read_text())

    def nodes(self, *roles):
        return [
            (r, i)
            for r in roles or ("switch", "leaf", "witness", "aggregator", "replica")
            for i, n in enumerate(self.conf.get(r, []))
            if not n.get("retired")
        ]

    def port(self, n):
        return int(self.conf[n[0]][n[1]]["address"].split(":")[1])

    def folder(self, n):
        return self.file.parent / self.conf[n[0]][n[1]]["data_dir"]

    def start(self, *nodes, file=None, before=(), after=()):
        for n in nodes:
            self.runs.setdefault(n, []).append(now())
            with open(self.root / f"{n[0]}-{n[1]}.log", "a") as log:
                self.procs[n] = subprocess.Popen(
                    [*before, self.binary, n[0], "--cluster", file or self.file, "--id", str(n[1]), *after],
                    stdout=log,
                    stderr=log,
                )
            self.children.append(self.procs[n])

    def up(self, seconds=20):
        self.start(*self.nodes())
        assert self.ready(seconds=seconds), "set-up: not ready: " + self.cli("status")[1]
        sleep(0.4)
        return self

    def signal(self, sig, *nodes):
        for n in nodes:
            self.procs[n].send_signal(sig)

    def kill(self, *nodes, sig=9):
        self.signal(sig, *nodes)
        return [self.procs[n].wait() for n in nodes]

    def stop(self):
        live = [n for n in self.procs if self.procs[n].poll() is None]
        return [
            self.kill(*(n for n in live if (n[0] == "replica") == first), sig=signal.SIGTERM) for first in (True, False)
        ]

    def call(self, n, path, body=None, timeout=4):
        """Status 0: no answer."""
        c = http.client.HTTPConnection("127.0.0.1", self.port(n), timeout=timeout)
        try:
            c.request(
                "GET" if body is None else "POST",
                path,
                None if body is None else json.dumps(body),
                {"Authorization": "Bearer " + self.token},
            )
            r = c.getresponse()
            text = r.read()
            return r.status, json.loads(text) if text[:1] == b"{" else {"text": text.decode()}
        except (OSError, http.client.HTTPException):
            return 0, {}
        finally:
            c.close()

    def ready(self, *nodes, seconds=10):
        return until(lambda: all(self.call(n, "/readyz")[0] == 200 for n in nodes or self.nodes()), seconds)

    def status(self, n):
        return self.call(n, "/v1/status")[1]

    def publish(self, r, counts, query=""):
        items = [{"prefix": p, "bytes": b, "packets": k} for p, (b, k) in counts.items()]
        return self.call(("replica", r), "/v1/publish" + query, {"counts": items})[0]

    def read(self, r, prefixes, local=False):
        """(fresh, {prefix: (bytes, packets)}), or (None, the error)."""
        fresh, totals, prefixes = True, {}, list(prefixes)
        for i in range(0, len(prefixes), 1000):
            query = "&".join("prefix=" + p for p in prefixes[i : i + 1000]) + "&source=local" * local
            code, a = self.call(("replica", r), "/v1/totals?" + query)
            if code != 200:
                return None, (code, a.get("error"))
            fresh &= a["fresh"]
            totals |= {t["prefix"]: (t["bytes"], t["packets"]) for t in a["totals"]}
        return fresh, totals

    def cli(self, *words, file=None, timeout=60):
        r = subprocess.run(
            [self.binary, *map(str, words), "--cluster", file or self.file],
            capture_output=True,
            text=True,
            timeout=timeout,
        )
        return r.returncode, (r.stdout + r.stderr).strip()

    def log(self, n, lines=4):
        return "\n".join((self.root / f"{n[0]}-{n[1]}.log").read_text().splitlines()[-lines:])

    def cut(self, to=None, source=None):
        """Silently drops the UDP datagrams to one node, from one, or from one to another. HTTP still works."""
        if not Cluster.filters:
            sh(
                "ip link add sink type veth peer name sunk; ip link set sink up; ip link set sunk up; tc qdisc add dev"
                " lo ingress"
            )
            Cluster.filters = True
        match = "".join(f" match ip {k} {self.port(n)} 0xffff" for k, n in (("dport", to), ("sport", source)) if n)
        sh(
            f"tc filter add dev lo ingress prio 1 u32 match ip protocol 17 0xff{match} action mirred egress redirect"
            " dev sink"
        )

    def heal(self):
        if Cluster.filters:
            sh("tc filter del dev lo ingress")


def until(test, seconds):
    end = now() + seconds
    while not test():
        if now() > end:
            return False
        sleep(0.02)
    return True
