"""Promise: group_packets counts all traffic to the tracked prefixes in a group (Q4, Q5).
Trigger: a prefix is added inside a group, and gets traffic before the next scrape.
Result: that traffic is in the prefix's total, but never in the group's counter."""
import json
import re
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path

from library_site import BIN, CONTROL, folders, judge, need, spawn, until


def case():
    folder = Path(tempfile.mkdtemp(prefix="clients-"))
    folders.append(folder)
    (folder / "prefixes.txt").write_text("10.1.0.0/24\n")
    (folder / "rules.toml").write_text(
        'version = 1\n[detect]\npps = 1000000\n[[group]]\nname = "customer"\nprefixes = ["10.1.0.0/16"]\npps = 500000\n'
    )
    up = spawn(
        [BIN, "up", "--dir", "local", "--prefixes", "prefixes.txt", "--rules", "rules.toml", "--replicas", 1],
        cwd=folder,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
    )
    need(any("ready" in (last := line) for line in up.stdout), f"up failed: {last.strip()}")
    url = next(one["http"] for one in json.loads((folder / "local/nodes.json").read_text()) if one["role"] == "replica")
    headers = {"Authorization": "Bearer " + (folder / "local/api-token").read_text().strip()}

    def call(path, body=None):
        request = urllib.request.Request(
            ("" if "//" in url else "http://") + url + path, body and json.dumps(body).encode(), headers
        )
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request).read().decode()

    def scrape():
        return [
            int(count) for count in re.findall(r"^tallycast_group_packets_total\{.*\} (\d+)$", call("/metrics"), re.M)
        ]

    need(until(scrape) == [0], "the group has no counter")
    subprocess.run(
        [BIN, "prefixes", "add", "--cluster", "local/cluster.toml", "10.1.1.0/24"],
        cwd=folder,
        check=True,
        capture_output=True,
    )
    time.sleep(2)
    if CONTROL:
        until(scrape)
    call("/v1/publish", {"counts": [{"prefix": "10.1.1.0/24", "bytes": 1000, "packets": 1000}]})
    time.sleep(3)
    total, counted = json.loads(call("/v1/totals?prefix=10.1.1.0/24"))["totals"][0]["packets"], until(scrape)
    return counted == [total], f"Expected the group's counter to have the prefix's {total} packets; got {counted}."


judge(case)
