"""Times start-up and the HTTP calls. Needs wrk. Takes the numbers of prefixes and aggregators."""

import contextlib
import json
import random
import re
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from urllib.parse import urlencode

from harness import eventually, launch

BATCH = 10_000


def prefix(index):
    """Every seventh is IPv6, as in the routing table."""
    if index % 7 == 0:
        return f"2a00:{index >> 16:x}:{index & 0xFFFF:x}::/48"
    return f"{1 + (index >> 18)}.{index >> 10 & 255}.{index >> 2 & 255}.{(index & 3) << 6}/26"


def write_list(path, count):
    """Returns the indexes of the prefixes, in the file's shuffled order."""
    indexes = list(range(count))
    random.Random(1).shuffle(indexes)
    path.write_text("".join(f"{prefix(index)}\n" for index in indexes))
    return indexes


def time_restarts(node, keep_disk=False):
    """Until a replica gives totals, or a witness is ready."""
    path = "/v1/totals?" + urlencode({"prefix": prefix(1)}) if node.role == "replica" else "/readyz"
    spans = []
    for _ in range(5):
        node.stop()
        if not keep_disk:
            shutil.rmtree(node.data_dir)
        start = time.monotonic()
        node.start()
        while node.refuses() or node.call(path)[0] != 200:
            time.sleep(0.002)
        spans.append(1000 * (time.monotonic() - start))
    return f"median {statistics.median(spans):.0f} ms, from {min(spans):.0f} to {max(spans):.0f}"


def load(cluster, path, connections, body=None):
    script = cluster.dir / "request.lua"
    script.write_text(f'wrk.path = "{path}"\n' + (f'wrk.method = "POST"\nwrk.body = [[{body}]]\n' if body else ""))
    command = ["wrk", "--latency", "-t1", f"-c{connections}", "-d1", "-s", script, cluster.replicas[0].url]
    report = subprocess.check_output([*command, "-H", f"Authorization: Bearer {cluster.token}"], text=True)
    assert "Non-2xx" not in report and "Socket errors" not in report, report
    median, p99, rate = (re.search(rf"{label}\s+(\S+)", report)[1] for label in (" 50%", " 99%", "Requests/sec:"))
    return f"median {median}, p99 {p99}, {float(rate):.0f} a second"


def time_calls(cluster, count):
    def sample(size):
        return [prefix(index) for index in random.Random(1).sample(range(count), size)]

    for size, connections in ((1, 1), (1, 16), (200, 1), (1000, 1)):
        path = "/v1/totals?" + urlencode({"prefix": sample(size)}, doseq=True)
        print(f"totals of {size}, {connections} at once:", load(cluster, path, connections))
    for size, connections in ((1, 1), (1, 256), (200, 1), (BATCH, 1)):
        body = json.dumps({"counts": [{"prefix": name, "bytes": 1500, "packets": 1} for name in sample(size)]})
        print(f"publish of {size}, {connections} at once:", load(cluster, "/v1/publish", connections, body))
    for path in ("/v1/status", "/metrics", "/v1/cluster"):
        print(f"{path}:", load(cluster, path, 1))


def time_alerts(cluster):
    """Each alert is raised by one publish, and held for the rest of the run."""
    (cluster.dir.parent / "rules.toml").write_text("version = 1\n[detect]\npps = 1e6\nhold_ms = 600_000\n")
    cluster.run("reload")
    replica, raised = cluster.replicas[0], 0
    for count in (3000, 30_000):
        for first in range(raised, count, 1000):
            replica.save({prefix(index): (10**7, 10**5) for index in range(first, first + 1000)})
        raised = count
        eventually(lambda: replica.metric("alerts_active") == count)
        assert len(replica.alerts()) == count
        for path in ("/v1/alerts", "/v1/alerts?count=20", "/v1/top"):
            print(f"{path} with {count} alerts:", load(cluster, path, 1))
        start = time.monotonic()
        assert cluster.run("alerts").stdout.count("ACTIVE") == count
        print(f"tallycast alerts: {time.monotonic() - start:.2f} s")


def time_refusals(cluster):
    item = {"prefix": prefix(1), "bytes": 1, "packets": 1}
    for name, status, path, body in (
        ("1,001 prefixes", 400, "/v1/totals?" + urlencode({"prefix": [prefix(1)] * 1001}, doseq=True), None),
        ("10,001 items", 400, "/v1/publish", json.dumps({"counts": [item] * (BATCH + 1)})),
        ("1 MiB of brackets", 400, "/v1/publish", "[" * 2**19 + "]" * 2**19),
        ("a body of 10 MiB", 413, "/v1/publish", " " * (10 << 20)),
        ("a line of 300 KiB", 414, "/v1/totals?" + "x" * (300 << 10), None),
    ):
        start = time.monotonic()
        with contextlib.suppress(ConnectionError) if status == 414 else contextlib.nullcontext():
            assert cluster.replicas[0].call(path, body)[0] == status
        print(f"refusing {name}: {1000 * (time.monotonic() - start):.1f} ms")


def main(folder, count=2_000_000, aggregators=0):
    indexes = write_list(folder / "list", count)
    start = time.monotonic()
    cluster = launch(folder, "--aggregators", aggregators, replicas=4, prefixes=folder / "list", rules="version = 1\n")
    try:
        print(f"up, until ready: {time.monotonic() - start:.2f} s")
        print("restart, all totals zero:", time_restarts(cluster.replicas[-1]))
        for first in range(0, count, BATCH):
            counts = {
                prefix(index): (random.getrandbits(40), random.getrandbits(30))
                for index in indexes[first : first + BATCH]
            }
            cluster.replicas[0].save(counts)
        print("restart, none zero:", time_restarts(cluster.replicas[-1]))
        print("witness, disk kept:", time_restarts(cluster.witnesses[-1], keep_disk=True))
        print("witness, disk empty:", time_restarts(cluster.witnesses[-1]))
        time_calls(cluster, count)
        time_refusals(cluster)
        time_alerts(cluster)
    finally:
        cluster.stop()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        main(Path(scratch), *map(int, sys.argv[1:]))
