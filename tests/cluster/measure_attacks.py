"""Times victims, proofs, bans and the history on the real program: measure_attacks.py [PART...]"""

import json
import statistics
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from datetime import datetime
from pathlib import Path

from harness import eventually, launch
from packets import stream, udp, write_pcap
from test_evidence import Exporter
from test_rules import Speaker


@contextmanager
def cluster_of(packets, *options, pps=200, **named):
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        speaker = Speaker(folder / "pipe")
        rules = f'version = 1\n[detect]\npps = {pps}\nhold_ms = 500\n[actions.exabgp]\npipe = "{speaker.path}"\n'
        rules += "max_announcements = 1000\n"
        if packets:
            options += ("--pcap", write_pcap(folder / "in.pcap", packets))
        cluster = launch(folder, *options, rules=rules, **named)
        try:
            yield cluster, speaker
        finally:
            cluster.stop()


def report(what, seconds):
    print(f"{what}: median {statistics.median(seconds) * 1000:.0f} ms, most {max(seconds) * 1000:.0f} ms")


def timed(work):
    start = time.monotonic()
    work()
    return time.monotonic() - start


def block(number):
    return f"10.{number >> 8}.{number & 255}"


def victims(replicas, floods, gap):
    """From the flag to the first answer with a victim, at the last replica, for floods `gap` seconds apart."""
    packets = []
    for n in range(floods):
        start = 1 + n * gap
        packets += stream(lambda i: udp(f"{block(n)}.7", 123, source=i), 500, start, start + (0.3 if gap else 2))
    with cluster_of(packets, replicas=replicas, prefixes=[f"{block(n)}.0/24" for n in range(floods)]) as (cluster, _):
        delays, deadline = {}, time.monotonic() + 8
        while len(delays) < floods and time.monotonic() < deadline:
            alerts = cluster.replicas[-1].alerts()
            now = time.time()
            for alert in alerts:
                if alert["victims"]:
                    delays.setdefault(alert["prefix"], now - datetime.fromisoformat(alert["started"]).timestamp())
            time.sleep(0.005)
        report(f"victims of {len(delays)} of {floods} floods, {replicas} replicas", list(delays.values()))


def announced(speaker, hosts, limit_s):
    """When each of the hosts was first announced."""
    times, deadline = {}, time.monotonic() + limit_s
    while len(times) < len(hosts) and time.monotonic() < deadline:
        for _, route in speaker.commands()[len(times) :]:
            times.setdefault(route.removesuffix("/32"), time.monotonic())
        time.sleep(0.001)
    assert set(times) == set(hosts), set(times) ^ set(hosts)
    return times


def proofs(replicas, floods, gap, prefixes):
    """From the first packet of ten times the limit to the route. Floods that share a prefix share its alert too."""
    starts = {f"{block(n % prefixes)}.{7 + n // prefixes}": 2 + n * gap for n in range(floods)}
    packets = [(0, udp("10.0.0.1", 123))]
    for host, start in starts.items():
        packets += stream(lambda i: udp(host, 123, source=i), 2000, start, start + (0.5 if gap else 1.5))
    tracked = [f"{block(n)}.0/24" for n in range(prefixes)]
    with cluster_of(packets, replicas=replicas, prefixes=tracked) as (cluster, speaker):
        times = announced(speaker, starts, 20)
        zero = int((cluster.dir / "pcap-start").read_text()) / 1e9
        zero += time.monotonic() - time.clock_gettime(time.CLOCK_MONOTONIC_RAW)
        delays = [times[host] - zero - start for host, start in starts.items()]
        report(f"routes for {floods} floods on {prefixes} prefixes, {replicas} replicas", delays)


def proofs_by_sflow():
    """The same with 1 in 4,096 and a limit of 100,000 pps."""
    with cluster_of([], pps=100_000, replicas=4, prefixes=[f"{block(n)}.0/24" for n in range(20)]) as (
        cluster,
        speaker,
    ):
        exporter, flows, delays = Exporter(cluster, 3), {}, []
        for replica in cluster.replicas:
            replica.restart()
        with exporter.running(flows, 4096):
            for n in range(20):
                time.sleep(0.3)
                start = time.monotonic()
                flows[lambda i: udp(f"{block(n)}.7", 123, source=i)] = 1_000_000
                while len(speaker.commands()) == n:
                    time.sleep(0.001)
                delays.append(time.monotonic() - start)
                flows.clear()
        report("routes for 20 floods by sFlow", delays)


def bans():
    with cluster_of([], replicas=4, prefixes=["10.0.0.0/8"]) as (cluster, speaker):
        replica = cluster.replicas[3]

        def order(verb, host):
            before = len(speaker.commands())
            assert replica.call(f"/v1/{verb}", json.dumps({"prefix": host}))[0] == 200
            while len(speaker.commands()) == before:
                time.sleep(0.001)

        for standing in (100, 1000):
            with ThreadPoolExecutor(16) as pool:
                list(
                    pool.map(
                        lambda n: replica.call("/v1/ban", json.dumps({"prefix": f"{block(n)}.2"})), range(standing - 10)
                    )
                )
            eventually(lambda: len(speaker.commands()) >= standing - 10)
            hosts = [f"{block(standing + n)}.1" for n in range(10)]
            report(f"ban to pipe, {standing} in force", [timed(lambda: order("ban", host)) for host in hosts])
            time.sleep(0.5)
            report("unban to pipe", [timed(lambda: order("unban", host)) for host in hosts])
            report("bans", [timed(lambda: replica.get("/v1/bans")) for _ in range(5)])


def history():
    for count in (1000, 10_000):
        prefixes = [f"{block(n)}.0/24" for n in range(count)]
        with cluster_of([], replicas=4, prefixes=prefixes) as (cluster, _):
            for first in range(0, count, 1000):
                cluster.replicas[3].save({prefix: (10**6, 10**4) for prefix in prefixes[first : first + 1000]})
            path = f"/v1/attacks?count={count}"
            eventually(lambda: len(cluster.replicas[3].get(path)["attacks"]) == count)
            time.sleep(5)
            report(f"all {count} attacks", [timed(lambda: cluster.replicas[3].get(path)) for _ in range(3)])
            report("the latest 100", [timed(lambda: cluster.replicas[3].get("/v1/attacks")) for _ in range(3)])


PARTS = {
    "victims": lambda: [victims(*size) for size in ((8, 20, 0.15), (80, 20, 0.15), (8, 100, 0), (8, 1000, 0))],
    "proofs": lambda: [
        proofs(*size) for size in ((8, 20, 0.23, 20), (8, 20, 0.23, 1), (80, 20, 0.23, 20), (8, 100, 0, 100))
    ],
    "sflow": proofs_by_sflow,
    "bans": bans,
    "history": history,
}

if __name__ == "__main__":
    for part in sys.argv[1:] or PARTS:
        PARTS[part]()
