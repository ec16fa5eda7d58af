#!/usr/bin/env python3
"""Records declared routers that move under faults, with their totals, bans and attacks. See README.md."""

import argparse
import itertools
import json
import os
import random
import re
import socket
import struct
import sys
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from site_hosts import HUB, REPLICAS, Faults, Hosts, now, prefix_of, run, sleep, until
from site_router_checks import LIMIT, LINGER_S, report

BORDER, INNER, RATE, STEP_S = 1, 2, 100, 0.025
FIRST_HARMLESS, FIRST_STANDING, FIRST_BRIEF, FIRST_MARK = 10, 30, 100, 1000


def host_in(key: int) -> str:
    return prefix_of(key).replace(".0/24", ".7")


class Router:
    """`ways` is "same" or "own" for one that sends to every replica, by how it numbers datagrams, or else "turns"."""

    keys = 'sends = "sflow"\ntimeout_ms = 0\nborder_ports = [1]\n'

    def __init__(self, hosts: Hosts, id: int, ways: str) -> None:
        self.hosts, self.id, self.ways, self.name = hosts, id, ways, f"{type(self).__name__}-{ways}-{id}"
        self.address, self.owner, self.standby = f"10.99.0.{201 + id}", id % REPLICAS, (id + 1) % REPLICAS
        self.pointed_at, self.born, self.samples, self.renamed = self.owner, now() - 1000, Counter(), 0
        self.numbers = [random.randrange(40) * (ways == "own") for _ in range(REPLICAS)]
        run("ip", "address", "add", self.address, "dev", "lo")
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.bind((self.address, 0))

    def table(self) -> str:
        text = f'\n[[exporter]]\nname = "{self.name}-{self.renamed}"\nfrom = "{self.address}"\n{self.keys}'
        last = "same_datagrams = true" if self.ways == "turns" else f"standby = {self.standby}"
        return f"{text}sampling = {RATE}\nowner = {self.owner}\n{last}\n"

    def post(self, port: int, datagram: Callable[[int], bytes], step: int) -> None:
        for id in range(REPLICAS):
            if self.ways != "turns" or id == self.pointed_at:
                self.socket.sendto(datagram(self.numbers[id]), (self.hosts.address(("replica", id)), port))
            self.numbers[id] += step

    def export(self, samples: dict[str, int], port: int) -> None:
        body = b""
        for host in Counter(samples).elements():
            frame = bytes.fromhex("020000000001 020000000002 0800 4500006400000000 40110000 c0000201")
            frame += socket.inet_aton(host) + struct.pack("!4H2x", 123, 4444, 80, 0)
            record = struct.pack("!6I", 1, 16 + len(frame), 1, 118, 4, len(frame)) + frame
            self.samples[port] += 1
            nth = self.samples[port]
            body += struct.pack("!10I", 1, 32 + len(record), nth, port, RATE, RATE * nth, 0, port, 99, 1) + record
        head, rest = struct.pack("!4I", 5, 1, self.id + 1, 0), (int((now() - self.born) * 1000), sum(samples.values()))
        self.post(6343, lambda number: head + struct.pack("!3I", number + 1, *rest) + body, 1)


class Flows(Router):
    keys, template_at = 'sends = "flows"\ntimeout_ms = 1000\nborder_ports = [1]\n', 0.0

    def export(self, samples: dict[str, int], port: int) -> None:
        body, wall = b"", time.time()
        if now() > self.template_at:
            self.template_at = now() + 2
            body = struct.pack("!20H", 2, 40, 256, 8, 8, 4, 12, 4, 4, 1, 1, 4, 2, 4, 10, 4, 152, 8, 153, 8)
        body += struct.pack("!2H", 256, 4 + 37 * len(samples))
        for host, count in samples.items():
            times = int((wall - STEP_S) * 1000), int(wall * 1000)
            body += struct.pack("!I4sB3I2Q", 0xC0000201, socket.inet_aton(host), 17, 100 * count, count, port, *times)
        head = struct.pack("!2HI", 10, 16 + len(body), int(wall))
        self.post(4739, lambda number: head + struct.pack("!2I", number, 1) + body, len(samples))


class Softflowd(Router):
    """It meters real packets, which end in a veth pair with no address."""

    keys = 'sends = "flows"\ntimeout_ms = 3000\nborder_ports = "all"\nsampling_overrules = true\n'
    filler = 50

    def __init__(self, hosts: Hosts, id: int, ways: str) -> None:
        super().__init__(hosts, id, ways)
        self.address = HUB
        steps = "link add sink type veth peer name end\nlink set sink addrgenmode none\nlink set end addrgenmode none\n"
        steps += "link set sink up\nlink set end up\nneigh add 10.98.0.1 lladdr 02:00:00:00:00:09 dev sink\n"
        run("ip", "-batch", "-", text=steps + "route add 20.0.0.0/8 via 10.98.0.1 dev sink onlink\n")
        self.start(hosts)

    def start(self, hosts: Hosts) -> None:
        to = ",".join(f"{hosts.address(node)}:4739" for node in hosts.of("replica"))
        timeouts = [word for one in ("maxlife=1", "udp=1", "expint=1") for word in ("-t", one)]
        hosts.spawn("softflowd", "softflowd", "-d", "-i", "sink", "-v", 9, "-n", to, "-c", "none", *timeouts, "udp")

    def export(self, samples: dict[str, int], port: int) -> None:
        # It sees packets only when a block of its buffer is full, so others go to an untracked address.
        for host in Counter(samples | {"20.200.0.1": self.filler}).elements():
            self.socket.sendto(bytes(72), (host, 9))


class Pmacct(Softflowd):
    """Each replica gets its sFlow from a plugin of its own."""

    keys = 'sends = "sflow"\nborder_ports = "all"\nsampling_overrules = true\n'
    filler = 0

    def start(self, hosts: Hosts) -> None:
        text = "pcap_interface: sink\npromisc: false\npcap_filter: udp\nsfprobe_agentip: 192.0.2.9\n"
        text += "plugins: " + ", ".join(f"sfprobe[to{id}]" for id in range(REPLICAS)) + "\n"
        for node in hosts.of("replica"):
            text += f"sfprobe_receiver[to{node[1]}]: {hosts.address(node)}:6343\n"
        (hosts.root / "pmacct.conf").write_text(text)
        hosts.spawn("pmacct", "pmacctd", "-f", "pmacct.conf")


class RouterFaults(Faults):
    """The routers' own paths stay whole, so that each loss is the cluster's."""

    NAMES = "kill,term,restart,pause,stutter,isolate,deaf,mute,link,partition,one_protocol,loss,empty,old,two_down,wait"

    def drop(self, rule: str) -> None:
        super().drop(f"udp dport {{ 9, 4739, 6343 }} accept; add rule ip t cuts oifname != lo {rule}")

    def strike(self, names: list[str]) -> None:
        role = self.dice.choice(["replica", "replica", "witness", self.dice.choice(self.hosts.nodes)[0]])
        name, node = self.dice.choice(names), self.dice.choice(self.hosts.of(role))
        self.hosts.note("fault", name=name, node=node)
        getattr(self, name)(node)

    def clean_restart(self, node: tuple[str, int]) -> None:
        self.excused.add(node)
        self.hosts.processes[node].terminate()
        self.hosts.note("stopped", node=node, code=self.hosts.processes[node].wait())
        sleep(self.dice.choice([0, 1, 4]))
        self.hosts.start(node)


class Network:
    """Each router marks its steps with prefixes of their own, and brings a harmless host 0.8 of the limit."""

    def __init__(self, hosts: Hosts, options: argparse.Namespace) -> None:
        self.hosts, self.dice, self.is_busy, self.is_calm = hosts, random.Random(-options.seed), True, False
        meter = Pmacct if options.pmacct else Softflowd
        kinds = [(Router, "same"), (Router, "own"), (Router, "turns"), (Flows, "same"), (meter, "same")]
        self.routers = [kind(hosts, id, ways) for id, (kind, ways) in enumerate(kinds)]
        self.inner = Router(hosts, len(kinds), "same")
        self.marks, self.victims = itertools.count(FIRST_MARK), itertools.count(FIRST_BRIEF)
        self.brief: dict[int, str] = {}
        self.has_ended = False
        text = hosts.file.read_text()
        self.text = text[: text.index("\n[[input]]\nreplicas = [3]")]
        self.text += '\n[[input]]\nsflow = "0.0.0.0:6343"\n\n[[input]]\nipfix = "0.0.0.0:4739"\n'
        rules = hosts.file.with_name("rules.toml")
        rules.write_text(rules.read_text().replace("linger_ms = 4000", f"linger_ms = {LINGER_S * 1000}"))

    def apply(self) -> int:
        self.hosts.file.write_text(self.text + "".join(one.table() for one in [*self.routers, self.inner]))
        t0, (code, text) = now(), self.hosts.command("apply")
        if code == 1 and (advice := re.search(r"--overwrite (\d+)", text)):
            code, text = self.hosts.command("apply", "--overwrite", advice[1])
        owners = {one.name: [one.owner, one.standby] for one in self.routers}
        self.hosts.note("apply", t0=t0, code=code, owners=owners, text=text[-600:])
        for one in self.routers * (code in (0, 4)):
            one.pointed_at = one.owner
        return code

    def move(self) -> None:
        for one in self.dice.sample(self.routers, 2):
            one.owner, one.standby = self.dice.sample(range(REPLICAS), 2)
            one.renamed += self.dice.random() < 0.3
        self.apply()

    def carry(self) -> None:
        """Steps that are late are left out, so the traffic is never denser than it is meant to be."""
        limit, marks = round(LIMIT * STEP_S / RATE), {}
        for step in itertools.takewhile(lambda _: not self.has_ended, itertools.count()):
            t0 = now()
            self.inner.export({host_in(0): 1}, BORDER)
            for one in self.routers:
                samples = {host_in(FIRST_HARMLESS + one.id): limit * 4 // 5}
                if self.is_busy:
                    if step % 4 == 0:
                        marks[one.id] = next(self.marks)
                        self.hosts.note("mark", router=one.name, prefix=prefix_of(marks[one.id]), packets=RATE)
                        samples[host_in(marks[one.id])] = 1
                    samples[host_in(FIRST_STANDING + one.id)] = 3 * limit
                self.inner.export(dict(itertools.islice(samples.items(), 2)), INNER)
                one.export(samples, BORDER)
                if victim := self.brief.get(one.id):
                    one.export({victim: 3 * limit}, BORDER)
            sleep(max(0, t0 + STEP_S - now()))
            if now() - t0 > 4 * STEP_S:
                self.hosts.note("stall", t0=t0)

    def flood(self) -> None:
        victim, t0 = host_in(next(self.victims)), now()
        through = self.dice.sample(self.routers[:3], self.dice.randint(1, 2))
        self.brief = {one.id: victim for one in through}
        sleep(2)
        self.brief = {}
        routers = [one.name for one in through]
        self.hosts.note("flood", t0=t0, victim=victim, routers=routers, pps=3 * LIMIT * len(through), wall=time.time())

    def look(self) -> None:
        t0 = now()
        self.hosts.note("paths", t0=t0, announcers=self.hosts.announcers())

    def ask(self, id: int) -> None:
        node, t0 = ("replica", id), now()
        life, (code, status) = self.hosts.runs[node], self.hosts.call(node, "/v1/status", limit=1)
        if code == 200 and life == self.hosts.runs[node]:
            causes = status.get("detection", {}).get("causes")
            left_out = status["metrics"].get("traffic_left_out_packets", 0)
            counts = [one.get("name") for one in status.get("exporters", []) if one.get("owner") == id]
            self.hosts.note(
                "status",
                replica=id,
                life=life,
                left_out=left_out,
                causes=causes,
                counts=counts,
                text=status["problems"],
            )
        code, answer = self.hosts.call(node, "/v1/bans", limit=1)
        if code == 200:
            self.hosts.note(
                "bans", t0=t0, replica=id, fresh=answer["fresh"], bans=[b["prefix"] for b in answer["bans"]]
            )
        alerts = self.hosts.call(node, "/v1/alerts?count=30", limit=1)[1].get("alerts", [])
        self.hosts.note("alerts", replica=id, prefixes=sorted({one["prefix"] for one in alerts}))

    def unban(self) -> None:
        victim, t0 = f"{host_in(FIRST_STANDING + self.dice.randrange(2))}/32", now()
        body = {"prefix": victim, "for_ms": 8000}
        code, answer = self.hosts.call(("replica", self.dice.randrange(REPLICAS)), "/v1/unban", body, limit=10)
        self.hosts.note("unban", t0=t0, prefix=victim, code=code, answer=answer)

    def repeat(self, gap: float, work: Callable[..., object], *arguments: object) -> None:
        while self.is_busy:
            sleep(gap)
            work(*arguments)

    def finish(self) -> None:
        """The harmless traffic goes on, so that every ingress is heard."""
        self.hosts.note("calm")
        until(lambda: not self.hosts.routes(), LINGER_S + 20)
        self.look()
        prefixes = [event["prefix"] for event in self.hosts.record if event["what"] == "mark"]
        for node in self.hosts.of("replica"):
            self.ask(node[1])
            totals = {}
            for at in range(0, len(prefixes), 500):
                query = "&".join(f"prefix={one}" for one in prefixes[at : at + 500])
                rows = self.hosts.call(node, f"/v1/totals?{query}", limit=10)[1]["totals"]
                totals |= {row["prefix"]: row["packets"] for row in rows}
            self.hosts.note("totals", replica=node[1], totals=totals)
            self.hosts.note("attacks", replica=node[1], **self.hosts.call(node, "/v1/attacks?count=9999", limit=30)[1])


def record(hosts: Hosts, options: argparse.Namespace) -> None:
    hosts.start_router()
    hosts.found()
    network, faults = Network(hosts, options), RouterFaults(hosts, options.seed)
    if not hosts.await_recovery() or network.apply() != 0:
        raise RuntimeError(hosts.record[-1]["text"])
    sleep(3)
    standing = [f"{host_in(FIRST_STANDING + one.id)}/32" for one in network.routers]
    harmless = [prefix_of(FIRST_HARMLESS + one.id) for one in network.routers]
    jobs = [(0.25, network.look), (1, network.flood), (20, network.unban)]
    jobs += [(0.4, network.ask, id) for id in range(REPLICAS)] + [(options.moves, network.move)] * bool(options.moves)
    with ThreadPoolExecutor(len(jobs) + 1) as pool:
        carrier, tasks = pool.submit(network.carry), []
        try:
            until(lambda: set(standing) <= set(hosts.routes()), 30)
            hosts.note("began", standing=standing, harmless=harmless)
            tasks, end = [pool.submit(network.repeat, *job) for job in jobs], now() + options.seconds
            for node in hosts.nodes * ("old" in options.faults):
                faults.copy_folder(node)
            while now() < end:
                for _ in range(faults.dice.randint(1, options.most)):
                    faults.strike(options.faults.split(","))
                    sleep(faults.dice.choice([0, 0.5, 2]))
                sleep(faults.dice.choice([0.3, 2, 6, 12]))
                hosts.note("heal")
                faults.heal()
                sleep(faults.dice.choice([0, 3, 6]))
            network.is_busy = False
            for task in tasks:
                task.result()
            network.finish()
        finally:
            network.is_busy, network.has_ended = False, True
        carrier.result()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("dir", type=Path, help="a new folder to keep the run in, or a kept run to check again")
    add("--tallycast", type=os.path.abspath, default=os.environ.get("TALLYCAST", "build/release/tallycast"))
    add("--seed", type=int, default=1, help="chooses the faults and the moves")
    add("--seconds", type=int, default=60, help="how long faults are begun")
    add("--moves", type=float, default=7, help="the seconds between moves, or 0 for none")
    add("--faults", default=RouterFaults.NAMES + ",clean_restart", help="drawn from these")
    add("--most", type=int, default=3, help="how many faults may overlap")
    add("--shards", type=int, default=1, choices=(1, 2))
    add("--sums", action="store_true", help="three of the four replicas take sums")
    add("--pmacct", action="store_true", help="the real router is pmacct's sFlow agent, and not softflowd")
    options = parser.parse_args(namespace=argparse.Namespace(leaves=0))
    file = options.dir / "record.jsonl"
    if not file.exists():
        if os.getpid() != 1:  # As the first process of a namespace, it takes all its children with it.
            os.execvp("unshare", ["unshare", "-npf", "--mount-proc", "--kill-child", sys.executable, "-B", *sys.argv])
        run("ip", "link", "set", "lo", "up")
        options.dir.mkdir()
        hosts = Hosts(options.dir.resolve(), options)
        try:
            record(hosts, options)
        finally:
            file.write_text("".join(json.dumps(event) + "\n" for event in hosts.record))
    return report([json.loads(line) for line in file.read_text().splitlines()])


if __name__ == "__main__":
    sys.exit(main())
