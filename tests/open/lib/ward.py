"""What these scripts share: a cluster whose disks can fall sick and whose links can be cut, and calls by variable
and key."""
import re
import sys
from pathlib import Path

import os
from kit import Net
from nodes import Cluster, P, sh, sleep, until

HERE = Path(__file__).resolve().parent
CONTROL = "--control" in sys.argv
W = [("witness", i) for i in range(6)]
R = [("replica", i) for i in range(8)]
S = [("switch", i) for i in range(2)]
SOUND, HUNG, SLOW, FULL, BROKEN, READ_ONLY = "-hsfer"


class Ward(Cluster):
    """`sums` lists the replicas that take sums. `topics` maps a replica to the topics that it subscribes to.
    With `variables`, a list of (name, keys, topics), it is a cluster of the library, which has no prefixes."""

    def __init__(self, root, replicas=3, sums=(), topics={}, variables=None, shards=1, options="", **more):
        if shards > 1:
            options += f" --shards {shards} --witnesses {','.join(['127.0.0.1'] * (3 * shards - 3))}"
        super().__init__(root, replicas=replicas, aggregators=2 * bool(sums), options=options, **more)
        self.topics, self.limits, self.net = dict(topics), {}, Net()
        head, *tables = self.file.read_text().replace('takes = "sums"\n', "").split("[[replica]]\n")
        text = head + "".join(
            "[[replica]]\n" + 'takes = "sums"\n' * (i in sums) + "serves_peers = false\n" * (i in topics) + table
            for i, table in enumerate(tables)
        )
        if variables:
            text = re.sub(
                r"^\[\[variable\]\]\n(?:\w+ = .*\n)+|^(?:prefix_file|rules_file) = .*\n", "", text, flags=re.M
            )
            text += "".join(
                f'\n[[variable]]\nname = "{name}"\nkeys = {keys}\ntopics = {count}\n' for name, keys, count in variables
            )
        self.file.write_text(text)
        self.load()
        sh(f"cc -O1 -shared -fPIC -o {root}/sick_disk.so {HERE}/sick_disk.c -ldl")

    def tune(self, file=None, **values):
        text = self.file.read_text()
        for key, value in values.items():
            text = re.sub(rf"^{key} = .*\n", "", text, flags=re.M).replace("[tuning]\n", f"[tuning]\n{key} = {value}\n")
        (file or self.file).write_text(text)

    def disk(self, n, state):
        """Sets how a node's disk behaves from now on, over its restarts too."""
        file = os.open(self.root / f"{n[0]}-{n[1]}.disk", os.O_WRONLY | os.O_CREAT)
        os.write(file, state.encode())
        os.close(file)

    def start(self, *nodes, file=None):
        for n in nodes:
            before, state = list(self.limits.get(n, ())), self.root / f"{n[0]}-{n[1]}.disk"
            if "data_dir" in self.conf[n[0]][n[1]]:
                state.exists() or self.disk(n, SOUND)
                before += [
                    "env",
                    f"LD_PRELOAD={self.root}/sick_disk.so",
                    f"SICK_FOLDER={self.folder(n).resolve()}",
                    f"SICK_STATE={state}",
                ]
            topics = self.topics.get(n[1]) if n[0] == "replica" else None
            super().start(n, file=file, before=before, after=["--subscribe", *map(str, topics)] if topics else ())

    def restart(self, *nodes):
        self.kill(*nodes)
        self.start(*nodes)

    def alive(self, n):
        return self.procs[n].poll() is None

    def part(self, a, b):
        """Drops the datagrams between two nodes, both ways. HTTP still works."""
        self.net.set((a, b), [f"udp sport {self.port(x)} udp dport {self.port(y)}" for x, y in ((a, b), (b, a))])

    def join(self, a, b):
        self.net.set((a, b), [])

    def part_witnesses(self):
        """Unless this is the control run."""
        for a, b in [] if CONTROL else [(0, 1), (0, 2), (1, 2)]:
            self.part(W[a], W[b])
        sleep(0.5)
        assert self.saves(), "nothing is saved at first"

    def judge_saving(self):
        saves = self.saves(seconds=20)
        return verdict(
            saves,
            f"expected replica 0 to save within 20 s; it {'does' if saves else f'does not: {self.problems(R[0])}'}",
        )

    def put(self, r, variable, counts):
        items = [{"key": key, "bytes": size, "packets": packets} for key, (size, packets) in counts.items()]
        return self.call(R[r], f"/v1/publish?variable={variable}", {"counts": items}, timeout=8)[0]

    def get(self, r, variable, keys, local=False):
        """(fresh, {key: (bytes, packets)}), or (None, the error)."""
        code, a = self.call(
            R[r], f"/v1/totals?variable={variable}&keys={','.join(map(str, keys))}" + "&source=local" * local, timeout=8
        )
        return (
            (a["fresh"], {t["key"]: (t["bytes"], t["packets"]) for t in a["totals"]})
            if code == 200
            else (None, (code, a.get("error")))
        )

    def declare(self, n, variable, keys):
        return self.call(n, f"/v1/declare?variable={variable}&keys={keys}", {}, timeout=15)[0]

    def saves(self, r=0, seconds=10, prefix=P(999)):
        return until(lambda: self.publish(r, {prefix: (1, 1)}) == 200, seconds)

    def problems(self, n):
        return self.status(n).get("problems")


def verdict(held, text):
    print(("held: " if held else "BUG: ") + text)
    return int(not held)
