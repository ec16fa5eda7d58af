"""Records exporters, applies, tokens, added prefixes, orders and a router's table under faults, and checks the record.

Each exported datagram and each publish has a prefix of its own, so a total says exactly how often it counted.
"""
import argparse
import collections
import json
import os
import random
import re
import signal
import socket
import struct
import subprocess
import threading
import time

from inputs_site import Exporter, udp
from kit import Net
from nodes import BIN, Cluster, P, isolated, now, sleep, until

KEYS, VICTIMS, HAND = 60000, 100, 300
HOMES = [[0], [1], [2], [3], [0, 1], [2, 3]]
GOBGP = ["gobgp", "-u", "127.0.0.1", "-j"]
TUNING = dict(
    tick_ms=[2, 10, 25, 100],
    datagram_bytes=[1200, 1392, 1472],
    registers=[16, 65536],
    switch_batch_ms=[0, 5],
    witness_log_bytes=[4096, 1 << 27],
    witness_retain_bytes=[1 << 20, 1 << 27],
    switch_threads=[0, 2],
    trunk_bytes=[1472, 65000],
    freshness_bound_ms=[20, 200],
    replica_retain_bytes=[1 << 20, 1 << 25],
)


def host(key):
    return P(key).replace(".0/24", ".7")


class Site(Cluster):
    def __init__(self, root, o):
        self.o, self.dice, self.record, self.over = o, random.Random(o.seed), [], False
        rules = "version = 1\n[detect]\npps = 20000\nhold_ms = 500\n[actions]\nactors = [0, 1, 2]\nlinger_ms = 2000\n"
        rules += '[actions.exabgp]\npipe = "/mnt/commands"\nmax_announcements = 500\n'
        (root / "rules.toml").write_text(rules)
        self.root, self.binary, self.procs, self.runs, self.file = root, BIN, {}, {}, root / "c/cluster.toml"
        (root / "p.txt").write_text("\n".join(map(P, range(KEYS))))
        words = [BIN, "init", "--dir", root / "c", "--prefixes", root / "p.txt", "--data-dir", root / "d"]
        words += ["--rules", root / "rules.toml", "--shards", o.shards, "--spare-keys", 4]
        for role, n in dict(
            switches=2, witnesses=3 * o.shards, replicas=4, aggregators=2 * o.sums, leaves=o.leaves
        ).items():
            words += [f"--{role}", ",".join(["127.0.0.1"] * n)] * bool(n)
        subprocess.run(list(map(str, words)), check=True, stdout=subprocess.DEVNULL)
        text = self.file.read_text().replace('takes = "sums"\n', "")
        text = text.replace("[[replica]]\n", '[[replica]]\ntakes = "sums"\n', 3 * o.sums)
        for r in range(4):
            text += f'\n[[input]]\nreplicas = [{r}]\nsflow = "127.0.0.1:{6343 + r}"\nexporter_hold_ms = 0\n'
            text += f'\n[[input]]\nreplicas = [{r}]\nipfix = "127.0.0.1:{4739 + r}"\n'
        self.file.write_text(text)
        self.token = (root / "c/api-token").read_text().strip()
        self.load()
        for role, i in self.nodes():  # Each host has its own copy of the files.
            subprocess.run(["cp", "-a", root / "c", root / f"host-{role}-{i}"], check=True)
        self.net, self.paused, self.keys, self.tokens = Net(), set(), iter(range(1000, KEYS)), []
        self.added, self.hand, self.victims, self.busy = (
            iter(range(70000, 80000)),
            iter(range(HAND, 1000)),
            iter(range(VICTIMS, HAND)),
            True,
        )

    def note(self, what, **more):
        self.record.append(dict(t=now(), what=what, **more))

    def spawn(self, name, words, **more):
        log = open(self.root / f"{name}.log", "a")
        self.children.append(subprocess.Popen(words, stdout=log, stderr=log, cwd=self.root, **more))

    def router(self):
        text = '[global.config]\nas = 65001\nrouter-id = "10.9.0.1"\nlocal-address-list = ["127.0.0.1"]\n'
        for r in range(3):
            text += f'[[neighbors]]\nconfig = {{ neighbor-address = "127.0.0.{2 + r}", peer-as = 65001 }}\n'
            text += "transport.config.passive-mode = true\n"
        (self.root / "peer.toml").write_text(text)
        self.spawn("peer", ["gobgpd", "-f", "peer.toml", "--pprof-disable", "--api-hosts=127.0.0.1:50051"])
        sleep(1)
        self.spawn("monitor", [*GOBGP, "monitor", "global", "rib", "-a", "ipv4"])
        env = {**os.environ, "exabgp.daemon.user": "root", "exabgp.daemon.drop": "false", "exabgp.api.cli": "false"}
        for r in range(3):
            os.mkfifo(pipe := self.root / f"host-replica-{r}/commands")
            (self.root / f"{r}.conf").write_text(
                f"process tallycast {{\n run {BIN} exabgp {pipe};\n encoder text;\n}}\nneighbor 127.0.0.1 {{\n"
                f" router-id 10.0.0.{2 + r};\n local-address 127.0.0.{2 + r};\n local-as 65001;\n peer-as 65001;\n"
                " hold-time 9;\n family { ipv4 unicast; }\n api { processes [ tallycast ]; }\n}\n"
            )
            self.spawn(f"exabgp-{r}", ["exabgp", self.root / f"{r}.conf"], env=env)

    def routes(self):
        return set(json.loads(subprocess.run([*GOBGP, "global", "rib", "-a", "ipv4"], capture_output=True).stdout))

    def start(self, *nodes):
        for n in nodes:
            folder = self.root / f"host-{n[0]}-{n[1]}"
            self.note("start", node=n)
            own_pipe = ["unshare", "-m", "sh", "-c", f'mount --bind {folder} /mnt && exec "$@"', "-"]
            super().start(n, file=folder / "cluster.toml", before=own_pipe)

    def repeat(self, gap, work):
        def run():
            while self.busy:
                work()
                sleep(gap)

        self.threads.append(threading.Thread(target=run, daemon=True))
        self.threads[-1].start()

    def clients(self):
        self.threads, out = [], socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        agents, flows, born, mine = [Exporter(i + 1) for i in range(7)], [0], now() - 1000, []
        routers = [socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in HOMES]
        for i, s in enumerate(routers):
            s.bind((f"127.0.1.{i + 1}", 0))

        def export():
            for e, homes in enumerate(HOMES):
                data = agents[e].datagram([agents[e].sample(udp(host(key := next(self.keys))), 1)])
                self.note("export", kind="sflow", key=key, homes=homes)
                for r in homes:
                    agents[e].socket.sendto(data, ("127.0.0.1", 6343 + r))
                up, key = int((now() - born) * 1000), next(self.keys)
                data = struct.pack("!HHIIIIBBH", 5, 1, up, *divmod(time.time_ns(), 10**9), flows[0], 0, 0, 0x4001)
                data += struct.pack(
                    "!I4sIHHIIIIHHxBB9x", 1, socket.inet_aton(host(key)), 0, 1, 2, 1, 100, up - 5, up - 5, 1, 2, 0, 17
                )
                self.note("export", kind="netflow", key=key, homes=homes)
                for r in homes:
                    routers[e].sendto(data, ("127.0.0.1", 4739 + r))
            flows[0] += 1

        def flood():
            frame, end = udp(host(key := next(self.victims))), now() + 1.5
            self.note("flood", prefix=host(key) + "/32")
            while now() < end:
                out.sendto(agents[6].datagram([agents[6].sample(frame, 200) for _ in range(7)]), ("127.0.0.1", 6346))
                sleep(0.008)

        def publish(key=None):
            prefix, called = P(key or next(self.keys)), now()
            mine.append(prefix)
            self.note(
                "publish", called=called, prefix=prefix, code=self.publish(random.randrange(4), {prefix: (100, 1)})
            )

        def read():
            n, called, asked = ("replica", random.randrange(4)), now(), mine[-12:]
            run = len(self.runs[n])
            code, a = self.call(
                n,
                "/v1/totals?" + "&".join("prefix=" + p for p in asked) + "&source=local" * (random.random() < 0.2),
                timeout=0.3,
            )
            if code == 200 and run == len(self.runs[n]):
                self.note(
                    "read",
                    called=called,
                    run=(n, run),
                    age=a["age_ms"],
                    fresh=a["fresh"],
                    silent=a["silent_publishers"],
                    totals={t["prefix"]: t["packets"] for t in a["totals"]},
                )

        def add_prefix():
            code, text = self.cli("prefixes", "add", P(key := next(self.added)), timeout=200)
            self.note("prefix", prefix=P(key), code=code, text=text)
            if code == 0:
                publish(key)

        def apply():
            words = [BIN, "tokens", "add", f"t{len(self.tokens)}", "--role", "read", "--cluster", self.file]
            self.tokens.append(subprocess.run(words, capture_output=True, text=True, check=True).stdout.strip())
            if len(self.tokens) > 1:
                self.cli("tokens", "remove", f"t{len(self.tokens) - 2}")
            rules = self.root / "c/rules.toml"
            rules.write_text(re.sub(r"pps = \d+", f"pps = {20000 + len(self.tokens)}", rules.read_text()))
            if self.o.tuning:
                key = random.choice(list(TUNING))
                text = re.sub(rf"(?m)^{key} = .*\n", "", self.file.read_text())
                (draft := self.file.with_suffix(".new")).write_text(
                    text.replace("[tuning]\n", f"[tuning]\n{key} = {random.choice(TUNING[key])}\n")
                )
                draft.rename(self.file)
            called = now()
            code, text = self.cli("apply", timeout=200)
            self.note("apply", called=called, token=len(self.tokens) - 1, code=code, text=text[-500:])
            if code == 1 and (found := re.search(r"--overwrite (\d+)", text)):
                self.record.append(dict(t=now(), what="overwrite", text=text[-500:]))
                code, text = self.cli("apply", "--overwrite", found[1], timeout=200)
                self.note("apply", called=called, token=len(self.tokens) - 1, code=code, text=text[-500:])

        def probe():
            if self.tokens:
                n, nth, called = (
                    random.choice(self.nodes()),
                    random.randrange(max(0, len(self.tokens) - 4), len(self.tokens)),
                    now(),
                )
                caller = object.__new__(Cluster)
                caller.conf, caller.token = self.conf, self.tokens[nth]
                code, a = caller.call(n, "/v1/status", timeout=0.3)
                self.note("probe", called=called, node=n, token=nth, code=code, revision=a.get("revision"))

        def order(verb, key):
            called = now()
            code, a = self.call(("replica", random.randrange(4)), f"/v1/{verb}", {"prefix": host(key)}, timeout=10)
            self.note("order", called=called, verb=verb, prefix=host(key) + "/32", code=code, answer=a)
            return code

        def by_hand():
            if order("ban", key := next(self.hand)) == 200 and key % 3:
                sleep(random.random())
                order("unban", key)

        def bans():
            called = now()
            code, a = self.call(("replica", r := random.randrange(4)), "/v1/bans", timeout=1)
            if code == 200:
                self.note(
                    "bans",
                    called=called,
                    replica=r,
                    fresh=a["fresh"],
                    bans=[b["prefix"] for b in a["bans"]],
                    suspended=[b["prefix"] for b in a["suspended"]],
                )

        for gap, work in (
            (0.04, export),
            (1, flood),
            (0.03, publish),
            (0.03, publish),
            (0.005, read),
            (1, add_prefix),
            (0.7, apply),
            (0.01, probe),
            (0.4, by_hand),
            (0.1, bans),
        ):
            self.repeat(gap, work)

    def end(self, nodes, sig=9):
        nodes = [n for n in nodes if self.procs[n].poll() is None and n not in self.paused]
        called = now()
        for n, code in zip(nodes, self.kill(*nodes, sig=sig)):
            self.procs[n].expected = True
            self.note("end", called=called, node=n, code=code)

    def drop(self, to, source):
        if to and source:
            ports = [", ".join(str(self.port(n)) for n in nodes) for nodes in (to, source)]
            rule = "udp dport {{ {} }} udp sport {{ {} }}".format(*ports)
            self.net.set(len(self.net.rules), [rule])

    def fault(self):
        d, everyone = self.dice, self.nodes()
        n = d.choice(self.nodes(d.choice(["witness", "replica", "replica", d.choice(everyone)[0]])))
        self.note("fault", name=(name := d.choice(self.o.faults.split())), node=n)
        if name in ("kill", "term"):
            self.end([n], 9 if name == "kill" else 15)
        elif name == "pause" and self.procs[n].poll() is None:
            self.signal(signal.SIGSTOP, n)
            self.paused.add(n)
        elif name in ("isolate", "deaf", "mute", "partition"):
            side = d.sample(everyone, len(everyone) // 2) if name == "partition" else [n]
            rest = [m for m in everyone if m not in side]
            self.drop(side * (name != "mute"), rest)
            self.drop(rest, side * (name != "deaf"))
            if name == "isolate":
                self.net.set("tcp", [f"tcp dport {self.port(n)}"])
        elif name == "loss":
            self.net.set("loss", [f"udp dport {self.port(m)} numgen random mod 100 < 20" for m in everyone])
        elif name in ("switch", "witness", "replica", "all"):
            self.end(everyone if name == "all" else self.nodes(name))

    def heal(self):
        self.net.rules.clear()
        self.net.set(0, [])
        self.signal(signal.SIGCONT, *self.paused)
        self.paused.clear()
        for n in self.nodes():
            if self.procs[n].poll() is not None:
                if not hasattr(self.procs[n], "expected"):
                    self.note("died", node=n, log=self.log(n))
                self.start(n)
        ok = self.ready(seconds=25) and until(lambda: all(self.publish(r, {P(0): (1, 1)}) == 200 for r in range(4)), 15)
        self.note("healed", ok=ok, text="" if ok else self.cli("status")[1])
        sleep(1)
        self.note("calm")


def judge(c, totals, bans, routes):
    of, counts, shown = collections.defaultdict(list), collections.Counter(), collections.defaultdict(list)
    for e in c.record:
        of[e["what"]].append(e)

    def check(name, holds, *about):
        counts[name] += 1
        if not holds:
            shown[name].append(about)

    for e in of["healed"] + of["died"]:
        check("R3 recovers, and no node dies", e.get("ok"), e)
    check("O3 equal totals", all(t == totals[0] for t in totals))
    total, calm, down = totals[0], [0, *(e["t"] for e in of["calm"]), now()], collections.defaultdict(list)
    for e in of["end"]:
        began = e["called"] - 0.05 if e["code"] == 0 else max(t for t in calm if t < e["t"]) - 0.5
        down[e["node"]].append((began, min(t for t in calm if t > e["t"])))
    for e in of["export"]:
        got = total[P(e["key"])]
        check("I18 a datagram counts at most once", got in ((0, 0), (100, 1)), e, got)
        if not any(a < e["t"] < b for r in e["homes"] for a, b in down["replica", r]):
            check(f"M3 I19 a datagram to {len(e['homes'])} running replicas counts, {e['kind']}", got[1], e)
    saved = {e["prefix"]: e for e in of["publish"]}
    for p, e in saved.items():
        check(
            "T1 a publish counts as answered",
            total[p][1] in {200: [1], 504: [0, 1], 0: [0, 1]}.get(e["code"], [0]),
            e,
            total[p],
        )
    seen = {}
    for e in of["read"]:
        for p, got in e["totals"].items():
            check("O2 S3 no total goes back", seen.get((e["run"], p), 0) <= got <= total[p][1], e, p)
            seen[e["run"], p] = got
            if e["age"] is not None and saved[p]["code"] == 200 and saved[p]["t"] < e["called"] - e["age"] / 1000:
                check("F1 F4 the age is true", got == 1, e, saved[p])
        for end in of["end"]:
            n = end["node"]
            if (
                e["fresh"]
                and n[0] == "replica"
                and end["t"] + 0.55 < e["called"]
                and not any(end["t"] < t < e["t"] for t in c.runs[n])
            ):
                check("F5 a dead publisher is named", n[1] in e["silent"], e)
    for e in of["prefix"]:
        check(
            "V2 an added prefix is as the exit status says",
            e["code"] == 3 or (e["prefix"] in total) == (e["code"] == 0),
            e,
        )
    applied, newest, revision = {e["token"]: e for e in of["apply"]}, {}, {}
    for e in of["probe"]:
        if e["code"] == 200:
            check("Y1 a refused apply gives no token", applied[e["token"]]["code"] != 1, e, applied[e["token"]])
            check("X3 no token works after its successor", e["token"] >= newest.get(e["node"], 0), e)
            check("Y6 no revision goes back", e["revision"] >= revision.get(e["node"], 0), e)
            newest[e["node"]], revision[e["node"]] = max(e["token"], newest.get(e["node"], 0)), e["revision"]
    for e in of["overwrite"]:
        check("Y7 a lone operator is not refused", False, e)
    check("Y6 all end with one revision", until(lambda: len({c.status(n).get("revision") for n in c.nodes()}) == 1, 6))
    orders = {(e["verb"], e["prefix"]): e for e in of["order"]}
    for e in [*(e for e in of["bans"] if e["fresh"]), dict(t=now(), called=now(), bans=bans, suspended=[])]:
        for (verb, p), order in orders.items():
            if (
                order["code"] == 200
                and order["t"] < e["called"]
                and (
                    verb == "unban"
                    or orders.get(("unban", p), e)["called"] >= e["called"]
                    and orders.get(("unban", p), {}).get("called", e["t"]) >= e["t"]
                )
            ):
                check(
                    f"U1 U6 a confirmed {verb} stands",
                    (p in e["bans"]) == (verb == "ban"),
                    e["t"],
                    p in e["suspended"],
                    order,
                )
    for (verb, p), e in orders.items():
        if verb == "unban":
            check("U2 a confirmed ban can be lifted", e["code"] not in (404, 409), e)
    allowed = {e["prefix"] for e in of["flood"]} | {e["prefix"] for e in of["order"] if e["code"] in (0, 200, 504)}
    for p in set(re.findall(r'"nlri":\{"prefix":"([^"]+)"', (c.root / "monitor.log").read_text())):
        check("A2 A5 the router gets only victims and orders", p in allowed, p)
    for e in of["flood"]:
        check("A4 a flood's ban ends", e["prefix"] not in bans, e)
    for e in of["table"]:
        check("A10 the router has what is listed", e["ok"], e)
    check("A10 the router has what is listed", set(bans) == routes, set(bans) ^ routes)
    for name in sorted(counts):
        print(f"{name}: {counts[name]} judged, {len(shown[name])} broken")
        for about in shown[name][:: max(1, len(shown[name]) // 3)][:5]:
            print("   ", str(about)[:900])
    print(
        {
            k: dict(collections.Counter(e["code"] for e in of[k]))
            for k in ("apply", "prefix", "order", "publish", "probe")
        },
        len(of["fault"]),
        "faults",
    )
    return int(any(shown.values()))


def main(root):
    p = argparse.ArgumentParser(description=__doc__)
    p.add_argument("--out", help="a file for the record")
    p.add_argument(
        "--faults",
        default="kill kill term term pause pause isolate deaf mute partition loss switch witness replica all",
    )
    for name, default in dict(seed=1, seconds=60, shards=1, sums=0, leaves=0, tuning=0).items():
        p.add_argument("--" + name, type=int, default=default)
    c = Site(root, o := p.parse_args())
    c.router()
    c.up()
    c.clients()

    def listed():
        return {b["prefix"] for b in c.call(("replica", 0), "/v1/bans")[1].get("bans", [])}

    sleep(2)
    end = now() + o.seconds
    while now() < end:
        for _ in range(c.dice.randint(1, 3)):
            c.fault()
            sleep(c.dice.choice([0, 0.1, 0.5, 1.2]))
        sleep(c.dice.choice([0.03, 0.3, 1, 4]))
        c.heal()
        c.note("table", ok=until(lambda: listed() == c.routes(), 20))
    c.busy = False
    for thread in c.threads:
        thread.join()
    sleep(7)
    asked = [P(k) for k in range(1000, next(c.keys))]
    asked += [P(k) for k in range(70000, next(c.added)) if c.read(0, [P(k)])[0] is not None]
    if o.out:
        with open(o.out, "w") as out:
            out.writelines(json.dumps(e) + "\n" for e in c.record)
    return judge(c, [c.read(r, asked, local=True)[1] for r in range(4)], listed(), c.routes())


if __name__ == "__main__":
    isolated(main)
