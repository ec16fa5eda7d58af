"""A library's cluster on loopback: the packaged program runs the switches, witnesses and aggregators, and a program
that is built against the installed library is the replica."""
import os
import secrets
import subprocess
from pathlib import Path

from nodes import BIN, Cluster


def build(source, folder):
    """Compiles a C++ file against the library that belongs to TALLYCAST, which is installed or in its build folder."""
    prefix = Path(BIN).parent.parent
    if not (prefix / "lib/pkgconfig/tallycast.pc").exists():
        prefix = folder / "installed"
        done = subprocess.run(
            ["cmake", "--install", Path(BIN).parent, "--prefix", prefix], capture_output=True, text=True
        )
        assert done.returncode == 0, "cannot install the library: " + done.stderr[-200:]
    program = folder / Path(source).stem
    done = subprocess.run(
        f"g++ -O2 -g -std=c++20 {source} -o {program} $(pkg-config --cflags --libs tallycast)",
        shell=True,
        env={**os.environ, "PKG_CONFIG_PATH": str(prefix / "lib/pkgconfig")},
        capture_output=True,
        text=True,
    )
    assert done.returncode == 0, "it does not build: " + done.stderr[-1500:]
    return program


class Backbone:
    """`variables` are (name, keys, topics). `replicas` has the further lines of each [[replica]]."""

    PORTS = {"switch": 7100, "witness": 7200, "aggregator": 7300, "replica": 7400}

    def __init__(self, folder, variables, replicas, shards=1, aggregators=0, switches=2, tuning=""):
        self.folder, self.file, self.procs = folder, folder / "cluster.toml", {}
        self.counts = {"switch": switches, "witness": 3 * shards, "aggregator": aggregators * shards}
        (folder / "cluster.key").write_text(secrets.token_hex(32))
        (folder / "cluster.key").chmod(0o600)
        text = f'version = 1\nkey_file = "cluster.key"\nshards = {shards}\n[tuning]\n{tuning}\n'
        for name, keys, topics in variables:
            text += f'[[variable]]\nname = "{name}"\nkeys = {keys}\ntopics = {topics}\n'
        for role, index in self.nodes():
            text += f'[[{role}]]\naddress = "127.0.0.1:{self.port((role, index))}"\n'
            text += f'data_dir = "witness-{index}"\n' if role == "witness" else ""
        for index, lines in enumerate(replicas):
            text += f'[[replica]]\naddress = "127.0.0.1:{self.port(("replica", index))}"\n{lines}\n'
        self.file.write_text(text)

    def port(self, node):
        return self.PORTS[node[0]] + node[1]

    def nodes(self, *roles):
        return [(role, index) for role in roles or self.counts for index in range(self.counts[role])]

    def start(self, *nodes):
        for role, index in nodes or self.nodes():
            with open(self.folder / f"{role}-{index}.log", "a") as log:
                self.procs[role, index] = self.spawn([BIN, role, "--cluster", self.file, "--id", index], stderr=log)
        return self

    def signal(self, number, *nodes):
        for node in nodes:
            self.procs[node].send_signal(number)

    def kill(self, *nodes):
        for node in nodes:
            self.procs[node].kill()
            self.procs[node].wait()

    @staticmethod
    def spawn(words, **options):
        child = subprocess.Popen([str(word) for word in words], text=True, **options)
        Cluster.children.append(child)
        return child

    def cli(self, *words):
        done = subprocess.run([BIN, *words, "--cluster", self.file], capture_output=True, text=True, timeout=60)
        return done.returncode, (done.stdout + done.stderr).strip()
