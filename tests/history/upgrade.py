#!/usr/bin/env python3
"""Upgrades clusters of earlier releases by the changelog, and checks that their totals, prefixes and bans are whole."""

import argparse
import contextlib
import json
import re
import subprocess
import sys
import tempfile
import time
import tomllib
import urllib.request
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import repeat
from pathlib import Path

from cluster import enter_private_network

LISTED = [f"10.0.{number}.0/24" for number in range(0, 256, 4)] + ["2001:db8::/48"]
ADDED = ["10.0.0.128/25", "10.1.0.0/24", "2001:db8:1::/48", "10.2.0.0/24"]
RETIRED, LATER = [LISTED[1], ADDED[-1]], "10.3.0.0/24"
BANNED, LIFTED = ["10.0.0.7/32", "10.1.0.7/32", "2001:db8:1::7/128"], "10.0.8.7/32"
ROLES = ("replica", "aggregator", "witness", "switch")


def eventually(check: Callable[[], object]) -> None:
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        with contextlib.suppress(AssertionError, OSError):
            check()
            return
        time.sleep(0.2)
    check()


class Site:
    def __init__(self, program: Path, folder: Path, uses_up: bool) -> None:
        self.program, self.folder, self.uses_up = program, folder, uses_up
        self.file = folder / "cluster/cluster.toml"
        self.release = tuple(map(int, self.run("--version").split(".")))
        self.totals, self.tracked, self.bans = Counter[str](), set(LISTED), set[str]()
        self.shape: list[object] = []

    def run(self, *words: object) -> str:
        done = subprocess.run([self.program, *map(str, words)], cwd=self.folder, capture_output=True, text=True)
        assert done.returncode == 0, (words, done.stdout, done.stderr)
        return done.stdout

    def command(self, *words: object) -> str:
        return self.run(*words, "--cluster", self.file)

    def nodes(self, role: str) -> list[str]:
        return [node["http"] for node in tomllib.loads(self.file.read_text()).get(role, [])]

    def call(self, node: str, path: str, body: object = None) -> str:
        headers = {"Authorization": f"Bearer {self.file.with_name('api-token').read_text().strip()}"}
        request = urllib.request.Request(f"http://{node}{path}", json.dumps(body).encode() if body else None, headers)
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=20).read().decode()

    @contextlib.contextmanager
    def running(self, is_new: bool = False) -> Iterator[None]:
        if self.uses_up:
            commands = [["up", "--dir", self.file.parent, *self.shape * is_new]]
        else:
            commands = [[r, "--cluster", self.file, "--id", n] for r in ROLES for n in range(len(self.nodes(r)))]
        with (self.folder / "log").open("a") as log:
            argvs = [[self.program, *map(str, words)] for words in commands]
            processes = [subprocess.Popen(argv, cwd=self.folder, stdout=subprocess.PIPE, stderr=log) for argv in argvs]
        try:
            if self.uses_up:
                assert b"ready\n" in (processes[0].stdout or [])
            elif is_new and self.release >= (0, 6):
                self.command("found")
            eventually(lambda: [self.call(node, "/readyz") for role in ROLES for node in self.nodes(role)])
            yield
        finally:
            for process in processes:
                process.terminate()
                process.communicate()

    def save(self, replica: str, prefix: str, count: int) -> None:
        """Only a refusal may be tried again, since it has counted nothing."""

        def send(n: int) -> None:
            self.call(replica, "/v1/publish", {"counts": [{"prefix": prefix, "bytes": n << 40, "packets": n}]})

        def send_count() -> None:
            try:
                send(count)
            except OSError as error:
                if isinstance(error, urllib.request.HTTPError) and error.code == 503:
                    raise
                raise RuntimeError(f"A publish to {prefix} may or may not be saved.") from error

        eventually(lambda: send(0))
        eventually(send_count)

    def publish(self) -> None:
        counts = {prefix: 1 + place for place, prefix in enumerate(sorted(self.tracked))}
        for replica in self.nodes("replica"):
            with ThreadPoolExecutor(8) as pool:  # One call for each prefix, since they may lie in several shards.
                list(pool.map(self.save, repeat(replica), counts, counts.values()))
            self.totals.update(counts)

    def change(self, verb: str, prefixes: list[str]) -> None:
        self.command("prefixes", verb, *prefixes)
        self.tracked ^= set(prefixes)
        self.publish()

    def check(self) -> None:
        for replica in self.nodes("replica"):
            answer = json.loads(self.call(replica, "/v1/totals?" + "&".join(f"prefix={p}" for p in self.totals)))
            totals = {total["prefix"]: (total["bytes"], total["packets"]) for total in answer["totals"]}
            assert totals == {prefix: (n << 40, n) for prefix, n in self.totals.items()}, answer
            if self.bans:
                answer = json.loads(self.call(replica, "/v1/bans"))
                assert {ban["prefix"] for ban in answer["bans"]} == self.bans, answer
            for prefix in RETIRED:
                with contextlib.suppress(urllib.request.HTTPError):
                    self.call(replica, "/v1/publish", {"counts": [{"prefix": prefix, "bytes": 0, "packets": 0}]})
                    raise AssertionError(f"{prefix} is tracked again")


def make_old_cluster(site: Site, shards: int) -> None:
    (site.folder / "list").write_text("\n".join(LISTED) + "\n")
    (site.folder / "rules").write_text(f'version = 1\n[detect]\npps = 1e6\n[actions]\njson_lines = "{site.folder}/a"\n')
    site.shape = ["--prefixes=list", "--rules=rules", "--topics=4", *[f"--shards={shards}"] * (shards > 1)]
    if site.uses_up:
        site.shape += ["--replicas=3"]
    else:
        hosts = ["--hosts=127.0.0.1,127.0.0.2,127.0.0.3", *["--aggregators=127.0.0.1"] * (shards > 1)]
        site.run("init", "--dir", site.file.parent, "--data-dir", site.folder / "data", *site.shape, *hosts)
    with site.running(is_new=True):
        site.change("add", ADDED)
        site.change("retire", RETIRED)
        if site.release >= (0, 3):
            for prefix in [*BANNED, LIFTED]:
                eventually(lambda: site.command("ban", prefix))
            site.command("unban", LIFTED)
            site.bans = set(BANNED)
        if site.release >= (0, 8):
            site.command("apply")
        eventually(site.check)
        if site.release >= (0, 7):
            site.command("backup", "backup")


def upgrade(site: Site, program: Path) -> None:
    site.program = program
    site.command("check")
    if site.release < (0, 5):
        site.file.write_text(re.sub(r"(?m)^trunk_bytes = 1472\n", "", site.file.read_text()))
    with site.running():
        eventually(site.check)
        if site.release < (0, 7):
            site.command("backup", "backup")
        backed_up = site.totals.copy(), site.tracked.copy()
        site.change("add", [LATER])
    site.file.with_name("prefix-changes.txt").unlink(missing_ok=True)
    with site.running():
        eventually(site.check)
        site.command("restore", "backup")
    totals, site.tracked = backed_up
    site.command("prefixes", "renumber")
    site.totals = Counter({prefix: totals[prefix] for prefix in site.tracked})
    with site.running():
        site.publish()
        eventually(site.check)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old", type=Path, nargs="+", help="the programs of earlier releases")
    parser.add_argument("--tallycast", type=Path, default=Path("build/release/tallycast"), help="the new program")
    options = parser.parse_args()
    if not enter_private_network():
        sys.exit("This needs nft, and the right to make a network namespace.")
    for old in options.old:
        for uses_up, shards in ((True, 1), (False, 1), (False, 2)):
            with tempfile.TemporaryDirectory(prefix="upgrade-") as folder:
                site = Site(old.resolve(), Path(folder), uses_up)
                if shards == 1 or site.release >= (0, 3):
                    print(*site.release, sep=".", end=f", {'up' if uses_up else 'init'}, {shards=}: ", flush=True)
                    make_old_cluster(site, shards)
                    upgrade(site, options.tallycast.resolve())
                    print("whole")


if __name__ == "__main__":
    main()
