"""A cluster on loopback, whose replicas count routers that this module plays: by sFlow, or by IPFIX's flow records."""

import dataclasses
import http.client
import json
import os
import random
import socket
import struct
import subprocess
import sys
import threading
import time
import tomllib
import traceback
from ipaddress import ip_address

import nodes
from nodes import BIN, now, sh, sleep, until

CONTROL = "--control" in sys.argv
PREFIXES = [f"10.0.{i}.0/24" for i in range(64)] + [f"2001:db8:{i:x}::/48" for i in range(1, 64)]


def run(main):
    """main(folder) gives whether the bug shows, and a sentence."""

    def judged(root):
        sh("mount -t tmpfs tmpfs /dev/shm")
        try:
            shows, sentence = main(root)
        except Exception as error:
            traceback.print_exc()
            print("not judged:", repr(error))
            return 2
        print("BUG:" if shows else "held:", sentence)
        return int(bool(shows))

    nodes.isolated(judged)


@dataclasses.dataclass(eq=False)
class Stream:
    to: str
    pps: float
    protocol: int = 17
    source_port: int = 123
    port: int = 4444
    flags: int = 0x10
    size: int = 400

    def frame(self):
        to = ip_address(self.to)
        load = struct.pack("!2H8x2B6x", self.source_port, self.port, 0x50, self.flags)
        if to.version == 4:
            head = b"\x08\0" + struct.pack("!BBHIBBHI", 0x45, 0, self.size, 0, 64, self.protocol, 0, 0x64400009)
        else:
            head = b"\x86\xdd" + struct.pack("!IHBB12sI", 6 << 28, self.size - 40, self.protocol, 64, b"\xfd", 9)
        return (b"\2" * 12 + head + to.packed + load).ljust(min(128, self.size + 14), b"\0")


class Router:
    """It measures its `streams`, of which the first keeps it from falling silent."""

    def __init__(self, number, owner, sampling, more):
        self.address, self.owner, self.sampling, self.more = f"127.9.0.{number}", owner, sampling, more
        self.streams = [Stream(f"10.0.63.{host}", 10 * sampling) for host in range(1, 5)]
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind((self.address, 0))
        self.born, self.number, self.is_heard, self.pace = now() - 1000, 0, True, 1.0

    def add(self, *fields, **more):
        self.streams.append(stream := Stream(*fields, **more))
        return stream

    def table(self, sends):
        return (
            f'\n[[exporter]]\nfrom = "{self.address}"\nowner = {self.owner}\nsends = "{sends}"\n'
            f'border_ports = "all"\nsampling = {self.sampling}\n{self.more}\n'
        )

    def samples_of(self, stream, seconds):
        mean = stream.pps * seconds / self.sampling
        if self.sampling == 1 or mean > 50:
            return round(random.gauss(mean, mean**0.5 * (self.sampling > 1)))
        count = 0
        while (mean := mean - random.expovariate(1)) > 0:
            count += 1
        return count

    def send(self, datagram):
        if self.is_heard:
            self.socket.sendto(datagram, (self.collector, self.port))

    def play(self):
        last = now()
        while True:
            sleep(0.01)
            step, last = min(now() - last, 0.05), now()
            self.measure(step)


class SflowRouter(Router):
    port = 6343

    def __init__(self, number, owner, sampling=100, more=""):
        super().__init__(number, owner, sampling, more)
        self.sampled, self.declaration = 0, self.table("sflow")

    def measure(self, step):
        samples = []
        for stream in list(self.streams):
            for _ in range(self.samples_of(stream, step)):
                self.sampled += 1
                frame = stream.frame()
                record = struct.pack("!4I", 1, stream.size + 18, 4, len(frame)) + frame + bytes(-len(frame) % 4)
                pool = self.sampled * self.sampling % 2**32
                sample = struct.pack("!10I", self.sampled, 1, self.sampling, pool, 0, 1, 2, 1, 1, len(record)) + record
                samples.append(struct.pack("!2I", 1, len(sample)) + sample)
        for first in range(0, len(samples), 7):
            self.number += 1
            part, uptime = samples[first : first + 7], int((now() - self.born) * 1000 * self.pace)
            head = struct.pack("!2I4s4I", 5, 1, ip_address(self.address).packed, 0, self.number, uptime, len(part))
            self.send(head + b"".join(part))


class FlowRouter(Router):
    """Each stream is one flow, which is reported when it is nearly `timeout_s` old."""

    port = 4739
    FIELDS = [(1, 8), (2, 8), (4, 1), (6, 1), (7, 2), (11, 2), (10, 4), (14, 4), (152, 8), (153, 8)]
    TEMPLATES = {256: [(8, 4), (12, 4), *FIELDS], 257: [(27, 16), (28, 16), *FIELDS]}

    def __init__(self, number, owner, timeout_s=1, sampling=1, more=""):
        super().__init__(number, owner, sampling, f"timeout_ms = {timeout_s * 1000}\n{more}")
        self.timeout_s, self.cache, self.taught, self.declaration = timeout_s, {}, 0, self.table("flows")
        self.streams = [Stream(f"10.0.63.{host}", 100 * sampling) for host in range(1, 5)]

    def clock(self):
        return time.time() + (self.pace - 1) * (now() - self.born)

    def send_set(self, name, body, records):
        head = struct.pack("!2H3I2H", 10, 20 + len(body), int(self.clock()), self.number, 1, name, 4 + len(body))
        self.number += records
        self.send(head + body)

    def measure(self, step):
        if now() > self.taught + 1:
            self.taught = now()
            for name, fields in self.TEMPLATES.items():
                self.send_set(2, b"".join(struct.pack("!2H", *it) for it in [(name, len(fields)), *fields]), 0)
        clock = self.clock()
        for stream in list(self.streams):
            if packets := self.samples_of(stream, step):
                first, _, before = self.cache.get(stream, (clock - step, 0, 0))
                self.cache[stream] = (first, clock, before + packets)
        for stream, (first, last, packets) in list(self.cache.items()):
            if clock - first >= 0.95 * self.timeout_s:
                del self.cache[stream]
                to = ip_address(stream.to).packed
                kind = (stream.protocol, stream.flags * (stream.protocol == 6), stream.source_port, stream.port)
                times = (int(first * 1000), int(last * 1000))
                values = struct.pack("!2Q2B2H2I2Q", packets * stream.size, packets, *kind, 1, 2, *times)
                self.send_set(256 if len(to) == 4 else 257, b"\x64" * len(to) + to + values, 1)


class Site(nodes.Cluster):
    """Replica N is on 127.2.0.N+1, unless `places` has other options for `init`."""

    def __init__(self, root, rules, routers=(), replicas=3, aggregators=0, prefixes=PREFIXES, places=None):
        self.root, self.binary, self.procs, self.runs, self.routers = root, BIN, {}, {}, routers
        self.file = root / "c/cluster.toml"
        (root / "p.txt").write_text("\n".join(prefixes))
        hosts = ",".join(f"127.2.0.{1 + i}" for i in range(replicas))
        core = "127.1.0.1,127.1.0.2"
        usual = f"--switches {core} --witnesses {core},127.1.0.3 --replicas {hosts} --aggregators {aggregators}"
        places = places or usual
        sh(f"{BIN} init --dir {root}/c --prefixes {root}/p.txt --data-dir {root}/d {places} >{root}/init.log")
        self.token = (root / "c/api-token").read_text().strip()
        self.conf = tomllib.loads(self.file.read_text())
        with self.file.open("a") as file:
            for router in routers:
                router.collector = self.host(("replica", router.owner))
            for owner, port in sorted({(router.owner, router.port) for router in routers}):
                kind, host = "sflow" if port == SflowRouter.port else "ipfix", self.host(("replica", owner))
                file.write(f'\n[[input]]\nreplicas = [{owner}]\n{kind} = "{host}:{port}"\n')
            file.writelines(router.declaration for router in routers)
        self.rules(rules)

    def host(self, node):
        return self.conf[node[0]][node[1]]["address"].split(":")[0]

    def rules(self, text):
        (self.root / "c/rules.toml").write_text("version = 1\n" + text)

    def must(self, *words):
        code, text = self.cli(*words)
        assert code == 0, f"{words}: {text}"
        return text

    def up(self, seconds=30):
        self.must("check")
        super().up(seconds)
        for router in self.routers:
            threading.Thread(target=router.play, daemon=True).start()
        sleep(3)
        return self

    def call(self, node, path, body=None, timeout=4):
        """Status 0 is no answer."""
        link = http.client.HTTPConnection(self.host(node), self.port(node), timeout=timeout)
        try:
            method, text = ("GET", None) if body is None else ("POST", json.dumps(body))
            link.request(method, path, text, {"Authorization": "Bearer " + self.token})
            answer = link.getresponse()
            text = answer.read()
            return answer.status, json.loads(text) if text[:1] == b"{" else {}
        except (OSError, http.client.HTTPException):
            return 0, {}
        finally:
            link.close()

    def get(self, name, at=0):
        answers = []
        assert until(lambda: answers.append(self.call(("replica", at), "/v1/" + name)) or answers[-1][0] == 200, 10)
        return answers[-1][1]

    def bans(self, at=0):
        return {ban["prefix"]: ban for ban in self.get("bans", at)["bans"]}

    def alerts(self, at=0):
        return self.get("alerts", at)["alerts"]

    def problems(self):
        return [line for line in self.cli("status")[1].splitlines() if line.startswith("!")]

    def spawn(self, name, words, **environment):
        with open(self.root / f"{name}.log", "a") as log:
            child = subprocess.Popen(words, cwd=self.root, stdout=log, stderr=log, env=os.environ | environment)
        self.children.append(child)
        return child
