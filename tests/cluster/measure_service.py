"""Times start-up and the HTTP calls, for docs/http.md. Needs wrk. Its argument is the number of prefixes."""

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

from harness import launch

BATCH = 10_000


def prefix(index):
    """Every seventh is IPv6, as in the routing table."""
    if index % 7 == 0:
        return f"2a00:{index >> 16:x}:{index & 0xFFFF:x}::/48"
    return f"{1 + (index >> 18)}.{index >> 10 & 255}.{index >> 2 & 255}.{(index & 3) << 6}/26"


def time_restarts(replica):
    spans = []
    for _ in range(7):
        replica.stop()
        shutil.rmtree(replica.data_dir)
        start = time.monotonic()
        replica.start()
        while replica.refuses() or replica.read([prefix(1)])[0] != 200:
            time.sleep(0.002)
        spans.append(1000 * (time.monotonic() - start))
    return f"median {statistics.median(spans):.0f} ms, from {min(spans):.0f} to {max(spans):.0f}"


def load(cluster, path, connections, body=None):
    script = cluster.dir / "request.lua"
    script.write_text(f'wrk.path = "{path}"\n' + (f'wrk.method = "POST"\nwrk.body = [[{body}]]\n' if body else ""))
    command = ["wrk", "--latency", "-t1", f"-c{connections}", "-d2", "-s", script, cluster.replicas[0].url]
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
    for path in ("/v1/top", "/v1/alerts", "/v1/status", "/metrics", "/v1/cluster"):
        print(f"{path}:", load(cluster, path, 1))


def main(count, folder):
    indexes = list(range(count))
    random.Random(1).shuffle(indexes)
    (folder / "list").write_text("".join(f"{prefix(index)}\n" for index in indexes))
    start = time.monotonic()
    cluster = launch(folder, replicas=4, prefixes=folder / "list")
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
        time_calls(cluster, count)
    finally:
        cluster.stop()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        main(int(sys.argv[1]) if len(sys.argv) > 1 else 2_000_000, Path(scratch))
