#!/usr/bin/env python3
"""Records every kind of request to a cluster on separate hosts under faults, and checks the record. See README.md."""

import argparse
import itertools
import json
import os
import random
import re
import shutil
import socket
import struct
import sys
import tempfile
import traceback
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from site_checks import Checks
from site_hosts import KEYS, REPLICAS, Faults, Hosts, now, prefix_of, run, sleep, until
from site_spoil import try_spoiled

FIRST_VICTIM, FIRST_ORDER, FIRST_COUNTER, FIRST_ADDED = 100, 1000, 3000, 70_000
TUNING = {
    "tick_ms": [2, 10, 25],
    "datagram_bytes": [1200, 1392, 1472],
    "registers": [16, 65536],
    "switch_batch_ms": [0, 5],
    "witness_log_bytes": [4096, 1 << 27],
    "witness_retain_bytes": [1 << 20, 1 << 27],
    "replica_retain_bytes": [1 << 20, 1 << 25],
}


def host_in(key: int) -> str:
    return prefix_of(key).replace(".0/24", ".7/32")


def sampled_header(victim: str) -> bytes:
    frame = bytes.fromhex("020000000001 020000000002 0800 4500006400000000 40110000 c0000201")
    frame += socket.inet_aton(victim[:-3]) + struct.pack("!4H2x", 123, 4444, 80, 0)
    return struct.pack("!6I", 1, 16 + len(frame), 1, 118, 4, len(frame)) + frame


def variable_of(counter: str) -> str:
    """A counter is a prefix, or VARIABLE:KEY. Each gets one publish, so its total says how often that counted."""
    return counter.rpartition(":")[0]


class Clients:
    """They record, and judge nothing."""

    def __init__(self, hosts: Hosts, options: argparse.Namespace) -> None:
        self.hosts, self.options, self.is_busy = hosts, options, True
        self.keys = iter(random.sample(range(FIRST_COUNTER, KEYS - 1), KEYS - 1 - FIRST_COUNTER))
        self.victims, self.ordered, self.added = map(itertools.count, (FIRST_VICTIM, FIRST_ORDER, FIRST_ADDED))
        self.sizes, self.datagrams, self.born = itertools.count(9), itertools.count(1), now()
        self.samples = itertools.count(7)
        self.counters: list[str] = []
        self.tokens: list[str] = []
        self.standing: list[str] = []
        self.flooded = ""
        self.unbanned: list[str] = []

    def repeat(self, gap: float, work: Callable[[], object]) -> None:
        while self.is_busy:
            work()
            sleep(gap)

    def jobs(self) -> list[tuple[float, Callable[[], object]]]:
        jobs = [(1, self.flood), (0.7, self.apply), (0.02, self.try_token), (0.4, self.ban), (0.1, self.list_bans)]
        jobs += [(1.5, self.back_up), (0.1, self.list_variables), (0.5, self.list_alerts)]
        jobs += [(0.3, self.unban_victim), (0.5, self.list_routes)]
        jobs += [(0.7, self.change_prefix), (0.3, self.declare)] * 2
        for id in range(REPLICAS):
            jobs += [(0.05, partial(self.publish_new, id)), (0.015, partial(self.read_recent, id))]
        return jobs

    def publish(self, id: int, counters: list[str]) -> int:
        variable, node, t0 = variable_of(counters[0]), ("replica", id), now()
        names = [{"key": int(one.split(":")[1])} if variable else {"prefix": one} for one in counters]
        self.counters += counters
        body = {"counts": [name | {"bytes": 100, "packets": 1} for name in names]}
        code, answer = self.hosts.call(node, "/v1/publish?split=true" + f"&variable={variable}" * bool(variable), body)
        self.hosts.note("publish", t0=t0, replica=id, counters=counters, code=code, acks=answer.get("acks", []))
        return code

    def publish_new(self, id: int) -> None:
        self.publish(id, [prefix_of(next(self.keys)) for _ in range(random.randint(1, 2))])

    def read(self, id: int, counters: list[str], is_local: bool = False) -> tuple[int, dict]:
        if variable := variable_of(counters[0]):
            query = f"variable={variable}&keys=" + ",".join(one.split(":")[1] for one in counters)
        else:
            query = "&".join(f"prefix={one}" for one in counters)
        code, answer = self.hosts.call(("replica", id), f"/v1/totals?{query}" + "&source=local" * is_local)
        rows = dict(zip(counters, answer.get("totals", [])))
        answer["totals"] = {one: [row["bytes"], row["packets"]] for one, row in rows.items()}
        answer["shards"] = {one: row.get("shard", 0) for one, row in rows.items()}
        return code, answer

    def read_recent(self, id: int) -> None:
        if recent := self.counters[-random.choice([20, 20, 200]) :]:
            variable = variable_of(random.choice(recent))
            asked = [one for one in recent if variable_of(one) == variable][:20]
            t0, life = now(), self.hosts.runs["replica", id]
            code, answer = self.read(id, asked, random.random() < 0.2)
            if code == 200 and life == self.hosts.runs["replica", id]:
                self.hosts.note("read", t0=t0, replica=id, life=life, **answer)

    def change_prefix(self) -> None:
        prefix = prefix_of(next(self.added))
        for nth, verb in enumerate(["add", "retire", "add"][: random.randint(1, 3)]):
            t0, (code, text) = now(), self.hosts.command("prefixes", verb, prefix)
            self.hosts.note("prefix", t0=t0, verb=verb, prefix=prefix, code=code, text=text)
            if nth == 0 and code == 0:
                self.publish(random.randrange(REPLICAS), [prefix])

    def keeper(self) -> tuple[str, int]:
        return random.choice(self.hosts.of("replica") + self.hosts.of("witness")[:3])

    def declare(self) -> None:
        """Two callers contend for each new name with different schemas."""
        t0, keys, node = now(), next(self.sizes), self.keeper()
        name, schema = random.choice([("first", ""), *((f"v{(t0 - self.born) // 3:.0f}", one) for one in "ab")])
        path = f"/v1/declare?variable={name}&keys={keys}" + f"&schema={schema}" * bool(schema)
        code, answer = self.hosts.call(node, path, {})
        self.hosts.note("declare", t0=t0, node=node, name=name, keys=keys, schema=schema, code=code)
        if code == 200:
            self.publish(random.randrange(REPLICAS), [f"{name}:{keys - 1}"])

    def variables(self, node: tuple[str, int]) -> dict:
        rows = self.hosts.call(node, "/v1/variables")[1].get("variables", [])
        return {row["name"]: [row["keys"], row["schema"]] for row in rows if row["name"] != "traffic"}

    def list_variables(self) -> None:
        t0, node = now(), self.keeper()
        if variables := self.variables(node):
            self.hosts.note("variables", t0=t0, node=node, variables=variables)

    def edit(self, name: str, pattern: str, replacement: str) -> None:
        file = self.hosts.file.with_name(name)
        file.with_name("draft").write_text(re.sub(pattern, replacement, file.read_text()))
        file.with_name("draft").rename(file)

    def apply(self) -> None:
        """Each revision has a token of its own, and revokes the one before."""
        nth = len(self.tokens)
        words = ["tokens", "add", f"t{nth}", "--role", "read", "--cluster", self.hosts.file]
        self.tokens.append(run("sh", "-c", '"$@" 2>/dev/null', "-", self.hosts.program, *words).strip())
        self.hosts.command("tokens", "remove", f"t{nth - 1}")
        self.edit("rules.toml", r"pps = \d+", f"pps = {20_000 + nth}")
        if self.options.tuning:
            key = random.choice(list(TUNING))
            self.edit("cluster.toml", rf"(?m)^{key} = .*\n", "")
            self.edit("cluster.toml", r"\[tuning]\n", f"[tuning]\n{key} = {random.choice(TUNING[key])}\n")
        t0, (code, text) = now(), self.hosts.command("apply")
        if code == 1 and (advice := re.search(r"--overwrite (\d+)", text)):
            self.hosts.note("overwrite", token=nth, text=text[-400:])
            code, text = self.hosts.command("apply", "--overwrite", advice[1])
        is_everywhere = bool(re.search(r"which (\d+) of \1 nodes", text))
        self.hosts.note("apply", t0=t0, token=nth, code=code, is_everywhere=is_everywhere, text=text[-1500:])

    def try_token(self) -> None:
        if self.tokens:
            t0, node, nth = now(), random.choice(self.hosts.nodes), random.choice(range(len(self.tokens))[-4:])
            code, answer = self.hosts.call(node, "/v1/status", limit=0.3, token=self.tokens[nth])
            self.hosts.note("token", t0=t0, node=node, token=nth, code=code, revision=answer.get("revision"))

    def order(self, verb: str, prefix: str, of_flood: bool = False) -> int:
        t0, node = now(), random.choice(self.hosts.of("replica"))
        code, answer = self.hosts.call(node, f"/v1/{verb}", {"prefix": prefix}, limit=10)
        self.hosts.note(
            "order", t0=t0, node=node, verb=verb, prefix=prefix, code=code, answer=answer, of_flood=of_flood
        )
        return code

    def ban(self) -> None:
        """Some unbans follow at once. Others are of bans from before the latest faults."""
        if self.order("ban", host_in(key := next(self.ordered))) == 200 and key % 3:
            sleep(random.random())
            self.standing.append(host_in(key))
            if key % 3 == 1 or len(self.standing) > 2:
                self.order("unban", self.standing.pop(-1 if key % 3 == 1 else 0))

    def unban_victim(self) -> None:
        """Every other flood is unbanned once the router has it, and then goes on with the next one."""
        victim = self.flooded
        if victim and victim not in self.unbanned and int(victim.split(".")[2]) % 2 and victim in self.hosts.routes():
            self.unbanned.append(victim)
            self.order("unban", victim, of_flood=True)

    def list_routes(self) -> None:
        t0 = now()
        self.hosts.note("paths", t0=t0, announcers=self.hosts.announcers())

    def list_bans(self) -> list[str] | None:
        t0, node = now(), random.choice(self.hosts.of("replica"))
        code, answer = self.hosts.call(node, "/v1/bans", limit=1)
        if code != 200:
            return None
        bans, suspended = (sorted(ban["prefix"] for ban in answer[name]) for name in ("bans", "suspended"))
        self.hosts.note("bans", t0=t0, node=node, fresh=answer["fresh"], bans=bans, suspended=suspended)
        return bans

    def compare_routes(self) -> None:
        seen = {}
        until(
            lambda: seen.update(bans=self.list_bans(), routes=self.hosts.routes()) or seen["bans"] == seen["routes"], 20
        )
        self.hosts.note("table", **seen)

    def list_alerts(self) -> None:
        alerts = self.hosts.call(random.choice(self.hosts.of("replica")), "/v1/alerts?count=9")[1].get("alerts", [])
        self.hosts.note("alerts", prefixes=[alert["prefix"] for alert in alerts])

    def flood(self) -> None:
        """About eight times the limit, as sFlow from one router to one replica."""
        self.flooded, end = host_in(next(self.victims)), now() + 1.5
        self.hosts.note("flood", prefix=self.flooded)
        headers = [sampled_header(victim) for victim in (self.flooded, *self.unbanned[-2:])]
        self.export(headers, 7, 0.008, end)

    def calm(self, seconds: float) -> None:
        """The router goes on with a trickle to a tracked host. Without it, the last bans would stay unconfirmed."""
        self.export([sampled_header(host_in(1))], 1, 0.2, now() + seconds)

    def export(self, headers: list[bytes], samples: int, gap: float, end: float) -> None:
        with socket.socket(type=socket.SOCK_DGRAM) as router:
            while now() < end:
                for header in headers:
                    number, uptime = next(self.datagrams), int((now() - self.born + 1000) * 1000)
                    data = struct.pack("!7I", 5, 1, 0x0AFF0001, 0, number, uptime, samples)
                    for nth in itertools.islice(self.samples, samples):
                        data += struct.pack("!10I", 1, 32 + len(header), nth, 1, 200, 200 * nth, 0, 1, 99, 1) + header
                    router.sendto(data, (self.hosts.address(("replica", 3)), 6343))
                sleep(gap)

    def back_up(self) -> None:
        file = self.hosts.root / f"backup-{now()}"
        t0, (code, text) = now(), self.hosts.command("backup", file)
        age = re.search(r"([\d.]+) s ago", text)
        self.hosts.note("backup", t0=t0, file=file.name, code=code, age=age and float(age[1]), text=text)

    def state(self, id: int) -> dict:
        """Counters that the replica says do not exist are left out. Any other failure leaves a null."""
        added = {event["prefix"] for event in self.hosts.record if event["what"] == "prefix"}
        listed = [one for one in self.counters if one not in added and not variable_of(one)]
        groups = [listed[at : at + 1000] for at in range(0, len(listed), 1000)]
        totals = {}
        for group in groups + [[one] for one in [*added, *filter(variable_of, self.counters)]]:
            code, answer = self.read(id, group)
            totals |= answer["totals"] if code in (200, 404) else dict.fromkeys(group)
        node, tracked = ("replica", id), []
        for prefix in added:
            body = {"counts": [{"prefix": prefix, "bytes": 0, "packets": 0}]}
            tracked += [prefix] * (self.hosts.call(node, "/v1/publish", body)[0] != 404)
        tokens = [
            nth for nth, one in enumerate(self.tokens) if self.hosts.call(node, "/v1/status", token=one)[0] == 200
        ]
        return {
            "replica": id,
            "totals": totals,
            "tracked": tracked,
            "variables": self.variables(node),
            "tokens": tokens,
        }

    def restore_backups(self) -> None:
        backups = [event for event in self.hosts.record if event["what"] == "backup" and event["code"] == 0]
        # Those that state the oldest times met a fault.
        for backup in sorted(backups, key=lambda event: -(event["age"] or 0))[: self.options.restores]:
            code, text = self.hosts.command("restore", self.hosts.root / backup["file"])
            if not self.hosts.await_recovery():
                return
            sleep(1)
            self.hosts.note("restored", backup=backup, code=code, text=text, **self.state(random.randrange(REPLICAS)))


def inject(clients: Clients, options: argparse.Namespace) -> None:
    faults, end = Faults(clients.hosts, options.seed), now() + options.seconds
    sleep(2)
    for node in clients.hosts.nodes:
        faults.copy_folder(node)
    while now() < end:
        for _ in range(faults.dice.randint(1, options.most)):
            faults.strike(options.faults.split(","))
            sleep(faults.dice.choice([0, 0.1, 0.5, 1.2]))
        sleep(faults.dice.choice([0.03, 0.3, 1, 4]))
        if not faults.heal():
            return
        if faults.dice.random() < 0.4:
            clients.compare_routes()
            sleep(1)


def record(hosts: Hosts, options: argparse.Namespace) -> None:
    hosts.start_router()
    hosts.found()
    if not hosts.await_recovery():
        raise RuntimeError(hosts.record[-1]["text"])
    clients = Clients(hosts, options)
    with ThreadPoolExecutor(len(clients.jobs())) as pool:
        tasks = [pool.submit(clients.repeat, *job) for job in clients.jobs()]
        try:
            inject(clients, options)
        finally:
            clients.is_busy = False
    for task in tasks:
        task.result()
    clients.calm(7)
    clients.compare_routes()
    for id in range(REPLICAS):
        hosts.note("final", **clients.state(id))
    hosts.note("revisions", numbers=[hosts.call(node, "/v1/status")[1].get("revision") for node in hosts.nodes])
    clients.restore_backups()
    clients.compare_routes()
    hosts.note(
        "announced", prefixes=re.findall(r'"nlri":\{"prefix":"([^"]+)"', (hosts.root / "routes.log").read_text())
    )


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--tallycast", type=os.path.abspath, default=os.environ.get("TALLYCAST", "build/release/tallycast"))
    add("--dir", type=Path, help="a new folder to keep the run in; otherwise a temporary one, kept after a breach")
    add("--check", type=Path, metavar="DIR", help="only check the run that was kept there")
    add("--spoil", type=Path, metavar="DIR", help="spoil that run's record in many ways, and require each to be caught")
    add("--seed", type=int, default=1, help="chooses the faults")
    add("--seconds", type=int, default=60, choices=range(301), metavar="N", help="how long faults are begun, up to 300")
    add("--faults", default=Faults.NAMES, help="drawn from these")
    add("--most", type=int, default=4, help="how many faults may overlap")
    add("--restores", type=int, default=3, help="how many of the backups are restored at the end")
    add("--shards", type=int, default=1, choices=(1, 2, 4))
    add("--leaves", type=int, default=0)
    add("--sums", action="store_true", help="three of the four replicas take sums")
    add("--tuning", action="store_true", help="each revision also changes the tuning")
    return parser.parse_args()


def load(folder: Path) -> list[dict]:
    return [json.loads(line) for line in (folder / "record.jsonl").read_text().splitlines()]


def main() -> int:
    options = parse_options()
    if options.check or options.spoil:
        return try_spoiled(load(options.spoil)) if options.spoil else Checks(load(options.check)).report()
    if os.getpid() != 1:  # As the first process of a namespace, it takes all its children with it.
        os.execvp("unshare", ["unshare", "-npf", "--mount-proc", "--kill-child", sys.executable, "-B", *sys.argv])
    run("ip", "link", "set", "lo", "up")
    root = options.dir.resolve() if options.dir else Path(tempfile.mkdtemp(prefix="site-"))
    root.mkdir(exist_ok=not options.dir)
    hosts = Hosts(root, options)
    try:
        record(hosts, options)
    finally:
        for process in hosts.processes.values():
            process.kill()
        (root / "record.jsonl").write_text("".join(json.dumps(event) + "\n" for event in hosts.record))
    failed = Checks(load(root)).report()
    if failed or options.dir:
        print(f"The record and the logs are in {root}")
    else:
        shutil.rmtree(root)
    return failed


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
