"""The benchmark against Redis and NATS, on servers that it starts itself."""

import importlib
import json
import os
import shutil
import subprocess
import sys
from pathlib import Path
from xml.etree import ElementTree

import pytest

ROOT = Path(__file__).resolve().parents[2]
BUILD = Path(os.environ.get("TALLYCAST", ROOT / "build/release/tallycast")).parent
SERVERS = {"valkey": "redis-server", "nats": "nats-server"}
SCENARIO = """
name = "small"
seed = 3
seconds = 1
[cluster]
replicas = 4
prefixes = 100_000
{cluster}
[traffic]
prefixes_per_tick = {prefixes}
total_gbps = 3
[detect]
window_ms = 20
threshold_gbps = 1
[[flood]]
at_s = 0.2
seconds = 0.6
ingresses = 4
times_threshold = 4.0
"""

pytestmark = pytest.mark.skipif(not all(map(shutil.which, SERVERS.values())), reason="needs Redis and NATS servers")


def write_scenario(folder, cluster="", prefixes=100, more=""):
    file = folder / "small.toml"
    file.write_text(SCENARIO.format(cluster=cluster, prefixes=prefixes) + more)
    return file


def run(broker, scenario, *options, program=None):
    command = [BUILD / "tallycast-peers", broker, scenario, "--program", program or SERVERS[broker], *options]
    return subprocess.run(command, capture_output=True, text=True, timeout=300, check=False)


@pytest.mark.parametrize("broker", SERVERS)
@pytest.mark.parametrize(
    "servers, cluster, prefixes",
    [("1", "", 100), ("2", "subscribers = 3", 3000)],
    ids=["one server", "two servers, ticks of several blocks, and a replica that only publishes"],
)
def test_every_total_is_right_and_the_flood_is_flagged(tmp_path, broker, servers, cluster, prefixes):
    done = run(broker, write_scenario(tmp_path, cluster, prefixes), "--servers", servers, "--rest-us", "5000")
    assert done.returncode == 0, done.stdout + done.stderr
    report = json.loads(done.stdout)
    assert (report["wrong_totals"], report["floods_judged"], report["missed_floods"]) == (0, 1, 0)
    assert 0 < report["apply_p50_ms"] <= report["apply_p99_ms"]
    assert report["flag_p99_ms"] > 0 and report["switch_cores"] > 0 and report["replica_cores"] > 0
    assert report["total_cores"] > report["switch_cores"] + report["replica_cores"]


def test_a_server_that_drops_its_subscribers_gives_wrong_totals(tmp_path):
    server = tmp_path / "server"
    server.write_text('#!/bin/sh\nexec redis-server "$1" --client-output-buffer-limit pubsub 8kb 0 0\n')
    server.chmod(0o755)
    done = run("valkey", write_scenario(tmp_path, prefixes=10_000), "--seconds", "0.1", program=server)
    assert done.returncode == 1, done.stderr
    report = json.loads(done.stdout)
    assert report["wrong_totals"] > 0
    assert "closed the connection" in report["problems"][0]


def test_a_missing_server_is_named(tmp_path):
    done = run("nats", write_scenario(tmp_path), program=tmp_path / "absent")
    assert done.returncode == 2 and "absent" in done.stderr


def test_a_scenario_with_faults_is_refused(tmp_path):
    done = run("nats", write_scenario(tmp_path, more='[[fault]]\nat_s = 0.5\ndo = "kill"\nrole = "switch"\n'))
    assert done.returncode == 2 and "not run with faults" in done.stderr


def test_the_comparison_rewrites_only_its_part_of_the_page(tmp_path):
    pytest.importorskip("matplotlib")
    page = tmp_path / "page.md"
    page.write_text("Before.\n<!-- compare.py writes from here -->\nStale.\n<!-- to here -->\nAfter.\n")
    options = ["--build", BUILD, "--page", page, "--valkey", "redis-server", "--scenario", write_scenario(tmp_path)]
    options += ["--prefixes", "50", "--seconds", "1"]
    for more in (["--systems", "valkey", "nats"], ["--resume"]):
        subprocess.run(
            [sys.executable, "-B", ROOT / "bench/peers/compare.py", *options, *more], check=True, timeout=600
        )

    text = page.read_text()
    assert text.startswith("Before.\n") and text.endswith("After.\n") and "Stale" not in text
    runs = [json.loads(line) for line in (tmp_path / "page/results.jsonl").read_text().splitlines()[1:]]
    assert {run["system"] for run in runs} == {"tallycast", "tallycast-updates", "valkey", "nats"}
    assert all(run["wrong_totals"] == 0 and run["total_cores"] > 0 for run in runs)
    labels = set(ElementTree.parse(tmp_path / "page/prefixes.svg").getroot().itertext())
    assert {"Tallycast", "Valkey", "NATS"} <= labels


@pytest.mark.parametrize("limit", range(17))
def test_the_search_finds_the_greatest_load_held_in_a_few_runs(monkeypatch, limit):
    pytest.importorskip("matplotlib")
    monkeypatch.syspath_prepend(ROOT / "bench/peers")
    monkeypatch.setattr(sys, "dont_write_bytecode", True)
    compare = importlib.import_module("compare")
    runs = []
    while rung := compare.next_rung(list(range(1, 17)), 8, runs):
        flag_ms = 20 if rung <= limit else 900
        runs.append({"prefixes": rung, "problems": [], "wrong_totals": 0, "converge_ms": 1, "flag_p99_ms": flag_ms})
    assert max((run["prefixes"] for run in runs if compare.held(run)), default=0) == limit
    assert len(runs) <= 6
