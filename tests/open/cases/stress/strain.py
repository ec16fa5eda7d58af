"""What these scripts share: a cluster with limits and actions whose disks can fall sick, and routers that send
sFlow."""
import contextlib
import re
import sys
from pathlib import Path

import json
import os
import random
import shutil
import socket
import struct
import threading
from nodes import Cluster, P, now, sh, sleep
import packets

HERE = Path(__file__).resolve().parent
CONTROL = "--control" in sys.argv
W = [("witness", i) for i in range(3)]
R = [("replica", i) for i in range(8)]
SOUND, HUNG, SLOW, FULL, BROKEN, READ_ONLY = "-hsfer"
LIMIT_PPS = 10000


class Site(Cluster):
    """Replica i of `listeners` takes sFlow on port 6343 + i. `actions` is the text of the rules' [actions]."""

    def __init__(self, root, replicas=3, listeners=(0,), actions=None, rules="", **more):
        super().__init__(root, replicas=replicas, **more)
        self.rules, self.lines, self.sick, self.before = root / "c/rules.toml", root / "lines/actions.jsonl", {}, {}
        self.lines.parent.mkdir()
        self.set_rules(actions, rules)
        with self.file.open("a") as f:
            for i in listeners:
                f.write(f'\n[[input]]\nreplicas = [{i}]\nsflow = "127.0.0.1:{6343 + i}"\nexporter_hold_ms = 0\n')

    def set_rules(self, actions=None, rules=""):
        self.rules.write_text(
            f"version = 1\n[detect]\npps = {LIMIT_PPS}\n{rules}\n"
            + ("" if actions is None else f'[actions]\njson_lines = "{self.lines}"\n{actions}\n')
        )

    def may_fall_sick(self, n, folder=None):
        """Call it before the node starts. By default it is the node's own folder."""
        (self.root / "sick_disk.so").exists() or sh(
            f"cc -O1 -shared -fPIC -o {self.root}/sick_disk.so {HERE}/sick_disk.c -ldl"
        )
        self.disk(n, SOUND)
        self.before[n] = [
            "env",
            f"LD_PRELOAD={self.root}/sick_disk.so",
            f"SICK_FOLDER={(folder or self.folder(n)).resolve()}",
            f"SICK_STATE={self.root}/{n[0]}-{n[1]}.disk",
        ]
        return self

    def disk(self, n, state):
        file = os.open(self.root / f"{n[0]}-{n[1]}.disk", os.O_WRONLY | os.O_CREAT)
        os.write(file, state.encode())
        os.close(file)

    def unprivileged(self, n):
        """The node runs as a user of its own, as under the packaged units. Call it before the node starts."""
        self.user = user = random.randrange(40000, 60000)
        self.folder(n).mkdir(parents=True, exist_ok=True)
        self.binary = shutil.copy(self.binary, self.root)
        sh(f"chmod -R a+rX {self.root}; chmod a+w {self.lines.parent}; chown -R {user} {self.folder(n)}")
        self.as_user = self.before[n] = ["setpriv", f"--reuid={user}", f"--regid={user}", "--clear-groups"]
        return self

    def start(self, *nodes, **more):
        for n in nodes:
            super().start(n, before=self.before.get(n, ()), **more)

    def up(self, seconds=60):
        return super().up(seconds)

    def alive(self, n):
        return self.procs[n].poll() is None

    def problems(self, n):
        return self.status(n).get("problems")

    def flagged(self, r=0):
        return {a["prefix"] for a in self.call(R[r], "/v1/alerts")[1].get("alerts", [])}

    def banned(self, r=0):
        return {b["prefix"] for b in self.call(R[r], "/v1/bans", timeout=10)[1].get("bans", [])}

    def attacks(self, r=0, count=100):
        return self.call(R[r], f"/v1/attacks?count={count}", timeout=30)[1].get("attacks", [])

    def logged(self):
        return list(map(json.loads, self.lines.read_text().splitlines())) if self.lines.exists() else []

    def megabytes(self, n, field="VmRSS"):
        found = (
            re.search(rf"{field}:\s+(\d+)", Path(f"/proc/{self.procs[n].pid}/status").read_text())
            if self.alive(n)
            else None
        )
        return int(found[1]) >> 10 if found else 0


def host(i, last=7):
    return P(i).replace(".0/24", f".{last}")


class Router:
    """An sFlow agent that samples 1 in `rate`. `to` lists the replicas that it sends to."""

    socket = None

    def __init__(self, agent=1, to=(0,), rate=100):
        Router.socket = Router.socket or socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.agent, self.to, self.rate, self.datagrams, self.samples = (172 << 24 | 16 << 16) + agent, to, rate, 0, 0
        self.booted = now() - 1000 - 10 * agent

    def send(self, victims):
        body = b""
        for victim in victims:
            self.samples += 1
            header = packets.frame(victim, 100)[:64]
            record = struct.pack(">4I", 1, 118, 4, len(header)) + header
            sample = (
                struct.pack(
                    ">10I", self.samples, 1, self.rate, self.samples * self.rate % 2**32, 0, 1, 2, 1, 1, len(record)
                )
                + record
            )
            body += struct.pack(">2I", 1, len(sample)) + sample
        self.datagrams += 1
        head = struct.pack(">7I", 5, 1, self.agent, 0, self.datagrams, int((now() - self.booted) * 1000), len(victims))
        for r in self.to:
            self.socket.sendto(head + body, ("127.0.0.1", 6343 + r))

    def flood(self, victims, seconds, times=5):
        """Each victim gets `times` the limit."""
        per_second, start = times * LIMIT_PPS / self.rate * len(victims), now()
        batch = max(1, min(50, int(per_second / 500)))
        for i in range(0, round(per_second * seconds), batch):
            sleep(max(0, start + i / per_second - now()))
            self.send([victims[k % len(victims)] for k in range(i, i + batch)])

    def idle(self, seconds):
        self.flood([host(0)], seconds, 0.2)


@contextlib.contextmanager
def small_disk(folder, megabytes):
    """Gives a function that fills the disk, or with 0 frees it again."""
    folder.mkdir(parents=True, exist_ok=True)
    sh(f"mount -t tmpfs -o size={megabytes}m small {folder}")
    try:
        yield lambda size=megabytes << 20: sh(f"head -c {size} /dev/zero > {folder}/filler 2>/dev/null; true")
    finally:
        sh(f"umount -l {folder}")


def meanwhile(work, *arguments):
    thread = threading.Thread(target=work, args=arguments, daemon=True)
    thread.start()
    return thread


def verdict(held, text):
    print(("held: " if held else "BUG: ") + text)
    return int(not held)
