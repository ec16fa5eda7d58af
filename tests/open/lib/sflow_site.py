"""A cluster that bans by script, and routers that send it sFlow. It builds on the harness of tests/cluster."""

import importlib
import socket
import struct
import sys
import tempfile
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "cluster"))
harness, packets = importlib.import_module("harness"), importlib.import_module("packets")

NET, QUIET_NET, VICTIM = "192.0.2.0/24", "198.51.100.0/24", "192.0.2.7"
EVERY_S = 0.005


def tagged(body):
    return struct.pack("!II", 1, len(body)) + body


def frame_to(address, port=123):
    return packets.ethernet(packets.udp(address, port))


class Router:
    """Samples its flows. A way is the source, input and output of one sample of a packet."""

    def __init__(self, number, rate):
        self.number, self.rate, self.flows, self.sequences = number, rate, {}, {}
        self.is_mute, self.runs, self.born = False, True, time.monotonic() - 1000
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)

    def flood(self, address, pps, port=123, ways=((1, 1, 2),), name=None):
        self.flows[address if name is None else name] = (pps, frame_to(address, port), ways)

    def next(self, counter):
        self.sequences[counter] = self.sequences.get(counter, 0) + 1
        return self.sequences[counter]

    def sample(self, frame, way):
        n = self.next(way[0])
        record = struct.pack("!4I", 1, len(frame) + 4, 4, len(frame)) + frame + bytes(-len(frame) % 4)
        return tagged(
            struct.pack("!8I", n, way[0], self.rate, n * self.rate % 2**32, 0, *way[1:], 1) + tagged(record)
        )

    def send(self, samples, pace_s=0.0):
        began = time.monotonic()
        for nth, first in enumerate(range(0, len(samples), 8)):
            while time.monotonic() < began + nth * pace_s:
                pass
            part, uptime = samples[first : first + 8], int((time.monotonic() - self.born) * 1000)
            head = struct.pack("!7I", 5, 1, 0x0A090000 + self.number, 0, self.next("datagrams"), uptime, len(part))
            if not self.is_mute:
                self.socket.sendto(head + b"".join(part), ("127.0.0.1", 6400 + self.number))

    def run(self):
        owed, last = {}, time.monotonic()
        while self.runs:
            time.sleep(EVERY_S)
            now = time.monotonic()
            span, last = min(now - last, 3 * EVERY_S), now
            samples = []
            for name, (pps, frame, ways) in list(self.flows.items()):
                count, owed[name] = divmod(owed.get(name, 0) + pps * span / self.rate, 1)
                samples += [self.sample(frame, way) for _ in range(int(count)) for way in ways]
            self.send(samples)


class Site:
    """The default actors are replicas 0 to 2. Each ingress has a router with a trickle of traffic."""

    def __init__(self, folder, ingresses=(3,), replicas=5, prefixes=(NET, QUIET_NET), rate=10, pps=2000, allow=()):
        self.folder, self.pps = folder, pps
        (folder / "calls").touch()
        (folder / "notify").write_text(f"#!/bin/sh\necho $1 $4 >> {folder}/calls\n")
        (folder / "notify").chmod(0o755)
        self.cluster = harness.launch(folder, replicas=replicas, prefixes=prefixes, rules=self.rules(allow))
        self.replicas = self.cluster.replicas
        self.routers = {number: Router(number, rate) for number in ingresses}
        inputs = "".join(
            f'\n[[input]]\nreplicas = [{n}]\nsflow = "127.0.0.1:{6400 + n}"\nexporter_hold_ms = 15\n' for n in ingresses
        )
        self.cluster.file.write_text(self.cluster.file.read_text() + inputs)
        for replica in self.replicas if ingresses else ():
            replica.restart()
        for router in self.routers.values():
            router.flood("198.51.100.200", 200, ways=((90, 90, 91),))
            threading.Thread(target=router.run, daemon=True).start()
        time.sleep(4)

    def rules(self, allow):
        detect = f"[detect]\npps = {self.pps}\nallow = {list(allow)}\n"
        return f'version = 1\n{detect}[actions]\n[actions.script]\npath = "{self.folder}/notify"\n'

    def allow(self, *prefixes):
        (self.folder / "rules.toml").write_text(self.rules(prefixes))
        self.cluster.run("reload")

    def told(self):
        return (self.folder / "calls").read_text().splitlines()

    def is_banned(self, address=VICTIM):
        return any(ban["prefix"] == f"{address}/32" for ban in self.replicas[0].get("/v1/bans")["bans"])


def run_case(*cases):
    """Runs the case that the first argument names. It gets a folder, and returns whether its bug shows."""
    case = {case.__name__: case for case in cases}[sys.argv[1]]
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        shows = bool(case(Path(folder)))
    print("BUG:" if shows else "not shown:", case.__doc__)
    sys.exit(int(shows))
