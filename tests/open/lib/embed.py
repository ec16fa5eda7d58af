"""A library-only cluster in a network namespace, with the packaged program as its switches and witnesses. TALLYCAST
must be in its build folder."""
import ctypes
import json
import os
import random
import secrets
import shutil
import signal
import socket
import subprocess
import time
from pathlib import Path

from lab import Lab, need


lab = Lab()
T = lab.program
BIN = HERE = str(lab.root)
built = subprocess.run(
    f"""cmake --install {Path(T).parent} --prefix installed && export PKG_CONFIG_PATH=installed/lib/pkgconfig &&
    g++ -O1 -std=c++20 {Path(__file__).resolve().parent}/embedded_replica.cpp -o nf $(pkg-config --cflags --libs tallycast) &&
    cc -shared -o c.so -Wl,--whole-archive installed/lib/libtallycast.a -Wl,--no-whole-archive $(pkg-config --static --libs tallycast | sed 's/-ltallycast//')""",  # noqa: E501
    shell=True,
    cwd=HERE,
    capture_output=True,
    text=True,
)
need(built.returncode == 0, f"rig: it does not build: {built.stderr[-150:]}")
P = ctypes.c_void_p
L = ctypes.CDLL(HERE + "/c.so")
L.tallycast_open.restype = L.tallycast_find_variable.restype = P
L.tallycast_ready.restype = ctypes.c_bool


def ports(n):
    while True:
        base = random.randrange(10000, 19000)
        try:
            for p in range(base, base + n):
                for k in (socket.SOCK_DGRAM, socket.SOCK_STREAM):
                    with socket.socket(socket.AF_INET, k) as s:
                        s.bind(("127.0.0.1", p))
            return base
        except OSError:
            pass


class NF:
    def __init__(s, argv):
        s.p = subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        s.first = json.loads(s.p.stdout.readline())

    def __call__(s, line):
        s.p.stdin.write(line + "\n")
        s.p.stdin.flush()
        return json.loads(s.p.stdout.readline())

    def ready(s, t=15):
        e = time.time() + t
        while time.time() < e:
            if s("status")["ready"]:
                return True
            time.sleep(0.02)
        return False

    def kill(s):
        s.p.kill()
        s.p.wait()

    def close(s):
        s.p.stdin.close()
        s.p.wait()


class C:
    def __init__(s, name, variables, replicas, aggregators=0, switches=2, tuning="", shards=1):
        s.d = f"{HERE}/run/{name}"
        shutil.rmtree(s.d, ignore_errors=True)
        os.makedirs(s.d)
        s.f = s.d + "/cluster.toml"
        s.key("cluster.key")
        s.base = ports(80)
        s.variables = list(variables)
        s.replicas = list(replicas)
        s.n = {"switch": switches, "witness": 3 * shards, "aggregator": aggregators}
        s.tuning = tuning
        s.top = f"shards = {shards}\n" if shards > 1 else ""
        s.nodes = {}
        s.nfs = []
        s.moved = {}
        s.write()

    def key(s, n):
        open(f"{s.d}/{n}", "w").write(secrets.token_hex(32) + "\n")
        os.chmod(f"{s.d}/{n}", 0o600)

    def write(s):
        o = f'version = 1\nkey_file = "cluster.key"\n{s.top}[tuning]\n{s.tuning}\n'
        for n, k, t in s.variables:
            o += f'[[variable]]\nname = "{n}"\nkeys = {k}\ntopics = {t}\n'
        for role, off in (("switch", 0), ("witness", 10), ("aggregator", 30)):
            for i in range(s.n[role]):
                o += f'[[{role}]]\naddress = "127.0.0.1:{s.moved.get((role,i),s.base+off+i)}"\n' + (
                    f'data_dir = "witness-{i}"\n' if role == "witness" else ""
                )
        for i, r in enumerate(s.replicas):
            o += f'[[replica]]\naddress = "127.0.0.1:{s.base+40+i}"\n{r}\n'
        open(s.f, "w").write(o)

    def start(s, role, i):
        s.nodes[role, i] = subprocess.Popen(
            [T, role, "--cluster", s.f, "--id", str(i)], stderr=open(f"{s.d}/{role}-{i}.log", "a")
        )

    def stop(s, role, i, sig=signal.SIGTERM):
        p = s.nodes.pop((role, i))
        p.send_signal(sig)
        p.wait()

    def up(s):
        for r in s.n:
            for i in range(s.n[r]):
                s.start(r, i)
        return s

    def log(s, role, i):
        return open(f"{s.d}/{role}-{i}.log").read()

    def nf(s, i, sub="all", prog="nf", wait=True):
        n = NF([f"{BIN}/{prog}", s.f, str(i), sub])
        s.nfs.append(n)
        if wait:
            assert "error" not in n.first and n.ready(), (n.first, n("status"))
        return n

    def cli(s, *a, f=None):
        r = subprocess.run([T, *a, "--cluster", f or s.f], capture_output=True, text=True, timeout=60)
        return r.returncode, (r.stdout + r.stderr).strip()

    def __enter__(s):
        return s.up()

    def __exit__(s, *a):
        for p in [n.p for n in s.nfs] + list(s.nodes.values()):
            p.kill()
            p.wait()


SUMS = 'takes = "sums"'
