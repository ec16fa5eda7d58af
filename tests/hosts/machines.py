"""Records what the ingresses of a cluster on separate machines send and get, and checks it against the promises.

    machines.py plan DIR HOSTS.csv PATHS.csv --data-dir /srv/tallycast    once; copy DIR to every host
    machines.py start DIR ADDRESS                                         on each host; then found the cluster
    machines.py record DIR ADDRESS --start UNIX_TIME --seconds 90 >FILE   on each ingress
    machines.py check DIR FILE... --cut asia:FROM:TO --fault FROM:TO      anywhere; times count from the start

You bring the machines, their synchronised clocks and the faults. Faults may strike any core, but no ingress.
journal/separate-machines.md says how it was run.
"""

import argparse
import contextlib
import http.client
import json
import os
import socket
import ssl
import subprocess
import sys
import time
import tomllib
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from datetime import datetime
from pathlib import Path
from typing import Any, NamedTuple

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "history"))
from cluster import exporter_table  # noqa: E402
from traffic import UNTRACKED, Exporter, datagram  # noqa: E402

PROGRAM = os.environ.get("TALLYCAST", "tallycast")
SFLOW = ("127.0.0.1", 6343)
LIMIT_PPS, SLOT_S, FLOOD_SLOTS, FLOOD_EVERY = 12_000, 0.002, 50, 125
# Ingress n publishes to key n. Flood n hits key FIRST_FLOOD + n.
FIRST_FLOOD, KEYS = 64, 1024
SETTLE_S, CLOCKS_S = 10, 0.005

Event = dict[str, Any]


class Flood(NamedTuple):
    key: int
    at: float
    shares: dict[int, float]  # Of the limit, by ingress.


def prefix_of(key: int) -> str:
    return f"10.{key >> 8}.{key & 255}.0/24"


def cluster_in(folder: Path) -> dict[str, Any]:
    return tomllib.loads((folder / "cluster.toml").read_text())


def ids_at(folder: Path, role: str, address: str) -> list[int]:
    return [id for id, node in enumerate(cluster_in(folder)[role]) if node["address"].split(":")[0] == address]


def floods_of(folder: Path, seconds: float) -> list[Flood]:
    """In turn: twice the limit by all ingresses, twice the limit by one region's, and 0.75 of it by all."""
    homes = [replica["region"] for replica in cluster_in(folder)["replica"]]
    regions, floods = sorted(set(homes)), []
    for turn in range(min(KEYS - FIRST_FLOOD, int(seconds / SLOT_S) // FLOOD_EVERY)):
        ingresses = [id for id, home in enumerate(homes) if turn % 3 != 1 or home == regions[turn // 3 % len(regions)]]
        share = (0.75 if turn % 3 == 2 else 2) / len(ingresses)
        floods.append(Flood(FIRST_FLOOD + turn, turn * FLOOD_EVERY * SLOT_S, dict.fromkeys(ingresses, share)))
    return floods


def plan(options: argparse.Namespace) -> None:
    prefixes = options.dir.with_suffix(".prefixes")
    prefixes.write_text("\n".join(map(prefix_of, range(KEYS))))
    files = [f"--prefixes={prefixes}", f"--hosts-file={options.hosts}", f"--paths-file={options.paths}"]
    subprocess.run([PROGRAM, "init", f"--dir={options.dir}", f"--data-dir={options.data_dir}", *files], check=True)
    tables = f'\n[[input]]\nsflow = "{SFLOW[0]}:{SFLOW[1]}"\n'
    for id in range(len(cluster_in(options.dir)["replica"])):
        tables += exporter_table(SFLOW[0], id, agent=f"0.0.0.{id + 1}", timeout_ms=0)
    with (options.dir / "cluster.toml").open("a") as file:
        file.write(tables)
    (options.dir / "rules.toml").write_text(f"version = 1\n[detect]\npps = {LIMIT_PPS}\ndetect_within_ms = 1000\n")


def start(options: argparse.Namespace) -> None:
    for role in ("switch", "witness", "aggregator", "replica"):
        for id in ids_at(options.dir, role, options.address):
            subprocess.Popen([PROGRAM, role, f"--cluster={options.dir / 'cluster.toml'}", f"--id={id}"])


class Ingress:
    """One replica's router and clients. Each runs in a process of its own. Times count from the start."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.dir, self.start, self.seconds = options.dir, options.start, options.seconds
        (self.id,) = ids_at(self.dir, "replica", options.address)
        self.replicas = cluster_in(self.dir)["replica"]
        self.link: http.client.HTTPSConnection | None = None

    def now(self) -> float:
        return float(time.time() - self.start)

    def every(self, interval: float, until: float) -> Iterator[None]:
        time.sleep(max(0, -self.now()))
        while self.now() < until:
            yield
            time.sleep(interval)

    def call(self, kind: str, path: str, body: object = None) -> Event:
        trust = None if self.link else ssl.create_default_context(cafile=self.dir / "ca.pem")
        self.link = self.link or http.client.HTTPSConnection(self.replicas[self.id]["http"], context=trust, timeout=9)
        token = {"Authorization": f"Bearer {(self.dir / 'api-token').read_text().strip()}"}
        event = {"kind": kind, "replica": self.id, "t0": self.now()}
        self.link.request("POST" if body else "GET", path, body and json.dumps(body), token)
        response = self.link.getresponse()
        return event | {"status": response.status, "answer": json.load(response), "t1": self.now()}

    def route(self) -> list[Event]:
        with contextlib.suppress(PermissionError):
            os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
        link, exporter, sent = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), Exporter(self.id, 0), Counter[int]()
        floods, latest = floods_of(self.dir, self.seconds), defaultdict[int, float](float)
        for slot in range(-1000, len(floods) * FLOOD_EVERY):
            time.sleep(max(0, slot * SLOT_S - self.now()))
            flood, addresses = floods[max(0, slot) // FLOOD_EVERY], [UNTRACKED]
            if slot >= 0 and slot % FLOOD_EVERY < FLOOD_SLOTS:
                packets = round(flood.shares.get(self.id, 0) * LIMIT_PPS * SLOT_S)
                addresses += [10 << 24 | flood.key << 8 | 1] * packets
                sent[flood.key] += packets
                latest[flood.key] = max(latest[flood.key], self.now() - slot * SLOT_S)
            link.sendto(exporter.stamp(datagram(addresses)), SFLOW)
        return [{"kind": "sent", "key": key, "packets": sent[key], "late": latest[key]} for key in sent]

    def publish(self) -> list[Event]:
        counts = {"counts": [{"prefix": prefix_of(self.id), "bytes": 100, "packets": 1}]}
        return [self.call("publish", "/v1/publish", counts) for _ in self.every(0.01, self.seconds)]

    def totals(self, kind: str, keys: range, more: str = "") -> Event:
        return self.call(kind, "/v1/totals?" + "&".join(f"prefix={prefix_of(key)}" for key in keys) + more)

    def read(self) -> list[Event]:
        keys, turns = range(len(self.replicas)), enumerate(self.every(0.02, self.seconds + SETTLE_S))
        events = [self.totals("read", keys, ("", "&source=local", "&max_age_ms=500")[turn % 3]) for turn, _ in turns]
        return events + [self.totals("final", range(at, at + 128), "&source=local") for at in range(0, KEYS, 128)]

    def watch(self) -> list[Event]:
        events = [self.call("said", "/v1/status") for _ in self.every(0.25, self.seconds + 2)]
        alerts = self.call("alerts", "/v1/alerts")["answer"]["alerts"]
        flags = [(alert["prefix"], datetime.fromisoformat(alert["started"]).timestamp()) for alert in alerts]
        events = [each | {"answer": each["answer"].get("detection") or {}} for each in events]
        return events + [{"kind": "flag", "replica": self.id, "prefix": to, "t": t - self.start} for to, t in flags]


def record(options: argparse.Namespace) -> None:
    ingress = Ingress(options)
    with ProcessPoolExecutor(4) as pool:
        jobs = [pool.submit(job) for job in (ingress.route, ingress.publish, ingress.read, ingress.watch)]
        json.dump([event for job in jobs for event in job.result()], sys.stdout)


def breaches_of_totals(events: dict[str, list[Event]]) -> Iterator[str]:
    saved, tried, sent = defaultdict[int, list[float]](list), defaultdict[int, list[float]](list), Counter[str]()
    for call in events["publish"]:
        saved[call["replica"]] += [call["t1"]] * (call["status"] == 200)
        tried[call["replica"]] += [call["t0"]] * (call["status"] != 503)
    for read in (each for each in events["read"] if each["status"] == 200):
        age_ms = read["answer"]["age_ms"]
        for key, total in enumerate(read["answer"]["totals"]):
            least = 0 if age_ms is None else bisect_left(saved[key], read["t0"] - age_ms / 1000 - CLOCKS_S)
            if not least <= total["packets"] <= (most := bisect_right(tried[key], read["t1"] + CLOCKS_S)):
                yield f"key {key} should have {least} to {most}: {read}"
    for each in events["sent"]:
        sent[prefix_of(each["key"])] += each["packets"]
    # A replica that stays up saves each publish that it did not refuse.
    sent.update({prefix_of(key): len(times) for key, times in tried.items()})
    for read in events["final"]:
        for total in read["answer"]["totals"]:
            if total["packets"] != sent[total["prefix"]]:
                yield f"replica {read['replica']} ended with {total}, and {sent[total['prefix']]} were sent"


def breaches_of_flags(events: dict[str, list[Event]], options: argparse.Namespace) -> Iterator[str]:
    """Prints the times too. A flood is owed to each replica to which 1.5 times the limit has a way."""
    cluster, times = cluster_in(options.dir), defaultdict[str, list[float]](list)
    homes = [replica["region"] for replica in cluster["replica"]]
    light = {frozenset(path["between"]): path["rtt_ms"] / 2000 for path in cluster["path"]}
    flags = {(flag["replica"], flag["prefix"]): flag["t"] for flag in sorted(events["flag"], key=lambda f: -f["t"])}
    cuts = [(region, float(begin), float(end)) for region, begin, end in (cut.split(":") for cut in options.cut)]
    faults = [[float(time) for time in fault.split(":")] for fault in options.fault]
    floods = floods_of(
        options.dir, max(each["key"] - FIRST_FLOOD + 1 for each in events["sent"]) * FLOOD_EVERY * SLOT_S
    )
    for flood in floods:
        cut_off = {region for region, begin, end in cuts if begin <= flood.at <= end}
        phase = "in a cut" if cut_off else "in a fault" if any(a <= flood.at <= b for a, b in faults) else "in health"
        for replica, home in enumerate(homes):
            flagged, heard, ways = flags.pop((replica, prefix_of(flood.key)), None), 0.0, [0.0]
            near = [id for id in flood.shares if homes[id] == home or not cut_off & {home, homes[id]}]
            for way, id in sorted((light.get(frozenset((home, homes[id])), 0), id) for id in near):
                ways += [way] * (heard < 1.5)
                heard += flood.shares[id]
            if flagged is not None and (sum(flood.shares.values()) < 1 or flagged < flood.at - CLOCKS_S):
                yield f"replica {replica} flagged {flood} at {flagged:.3f}"
            elif flagged is None and heard >= 1.5:
                yield f"replica {replica} missed {flood}"
            elif heard >= 1.5:
                times[f"flags over light, {phase}"].append(flagged - flood.at - max(ways))
    yield from (f"no flood explains the flag {flag}" for flag in flags)
    times["saved after"] = [call["t1"] - call["t0"] for call in events["publish"] if call["status"] == 200]
    times["the routers' worst lateness in a flood"] = [each["late"] for each in events["sent"]]
    for name, spans in sorted(times.items()):
        shown = (f"{1000 * sorted(spans)[round(share * (len(spans) - 1))]:.0f}" for share in (0.5, 0.99, 1))
        print(f"{name}: {len(spans)}, with a p50, p99 and worst of {', '.join(shown)} ms")


def check(options: argparse.Namespace) -> int:
    events = defaultdict[str, list[Event]](list)
    for event in (event for file in options.files for event in json.loads(file.read_text())):
        events[event["kind"]].append(event)
    print("publishes:", dict(Counter(call["status"] for call in events["publish"])))
    print("reads:", dict(Counter((read["status"], read["answer"].get("fresh")) for read in events["read"])))
    print("detection:", dict(Counter(each["answer"].get("state") for each in events["said"])))
    breaches = [*breaches_of_totals(events), *breaches_of_flags(events, options)]
    print(*breaches[:50], f"{len(breaches)} breaches", sep="\n")
    return int(bool(breaches))


def main() -> int | None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands, of = parser.add_subparsers(required=True), {}
    for command in (plan, start, record, check):
        of[command] = commands.add_parser(command.__name__)
        of[command].set_defaults(command=command)
        of[command].add_argument("dir", type=Path)
    of[plan].add_argument("hosts")
    of[plan].add_argument("paths")
    of[plan].add_argument("--data-dir", required=True)
    of[start].add_argument("address")
    of[record].add_argument("address")
    of[record].add_argument("--start", type=float, required=True)
    of[record].add_argument("--seconds", type=float, required=True)
    of[check].add_argument("files", type=Path, nargs="+")
    of[check].add_argument("--cut", action="append", default=[], metavar="REGION:FROM:TO")
    of[check].add_argument("--fault", action="append", default=[], metavar="FROM:TO")
    options = parser.parse_args()
    return options.command(options)


if __name__ == "__main__":
    sys.exit(main())
