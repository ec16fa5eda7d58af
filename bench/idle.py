#!/usr/bin/env python3
"""What a local cluster costs while it has no traffic: cores, wake-ups and writes to disk, by role."""

import argparse
import json
import os
import re
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path

GB_A_DAY = 86_400 / 1e9
MOST_CORES = 0.15
MOST_GB_A_DAY = 1.0


def usage(pid: int) -> Counter[str]:
    """What a process's present threads have used so far."""
    used: Counter[str] = Counter()
    for thread in Path(f"/proc/{pid}/task").iterdir():
        ns, _, runs = map(int, (thread / "schedstat").read_text().split())
        used.update(ns=ns, runs=runs)
    used["bytes"] = int(re.findall(r"^write_bytes: (\d+)", Path(f"/proc/{pid}/io").read_text(), re.MULTILINE)[0])
    return used


def measure(roles: dict[int, str], seconds: float) -> bool:
    """Prints a table for these processes, and says whether they met the targets."""
    before, began = {pid: usage(pid) for pid in roles}, time.monotonic()
    time.sleep(seconds)
    used, took = {pid: usage(pid) - before[pid] for pid in roles}, time.monotonic() - began
    print(f"{'role':12}{'nodes':>6}{'cores':>8}{'wake-ups/s':>12}{'GB a day, at most':>19}")
    for role in (*dict.fromkeys(roles.values()), "all"):
        nodes = [used[pid] for pid in roles if role in (roles[pid], "all")]
        cores = sum(node["ns"] for node in nodes) / 1e9 / took
        runs = sum(node["runs"] for node in nodes) / took
        written = max(node["bytes"] for node in nodes) / took * GB_A_DAY
        print(f"{role:12}{len(nodes):6}{cores:8.3f}{runs:12.0f}{written:19.2f}")
    return cores <= MOST_CORES and written <= MOST_GB_A_DAY


def run(options: argparse.Namespace, aggregators: int) -> bool:
    with tempfile.TemporaryDirectory(dir=options.dir) as scratch:
        folder = Path(scratch)
        (folder / "prefixes").write_text("".join(f"198.18.{index}.0/24\n" for index in range(256)))
        command = [options.program, "up", "--dir", folder / "cluster", "--prefixes", folder / "prefixes"]
        command += ["--replicas", str(options.replicas), "--aggregators", str(aggregators)]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as up:
            try:
                if not up.stdout or up.stdout.readline() != b"ready\n":
                    raise SystemExit("the cluster did not start")
                nodes = json.loads((folder / "cluster/nodes.json").read_text())
                time.sleep(options.settle)
                print(f"\n{options.replicas} replicas and {aggregators} aggregators")
                return measure({node["pid"]: node["role"] for node in nodes} | {up.pid: "up"}, options.seconds)
            finally:
                up.terminate()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default=os.environ.get("TALLYCAST", "build/release/tallycast"))
    parser.add_argument("--dir", default="/var/tmp", help="where the folders go; writes to memory are not counted")
    parser.add_argument("--replicas", type=int, default=8)
    parser.add_argument("--aggregators", type=int, nargs="+", default=[0, 3])
    parser.add_argument("--settle", type=float, default=5, help="seconds to wait before measuring")
    parser.add_argument("--seconds", type=float, default=20)
    options = parser.parse_args()
    if not all([run(options, aggregators) for aggregators in options.aggregators]):
        raise SystemExit(f"\nover {MOST_CORES} core in all, or {MOST_GB_A_DAY} GB a day at a node")


if __name__ == "__main__":
    main()
