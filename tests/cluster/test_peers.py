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
# On a disk that other tests keep busy, a sync could outlast the run.
IN_MEMORY = ("--dir", "/dev/shm")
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
[[flood]]
at_s = 0.2
seconds = 0.6
ingresses = 4
times_threshold = 0.5
"""

pytestmark = pytest.mark.skipif(not all(map(shutil.which, SERVERS.values())), reason="needs Redis and NATS servers")


def write_scenario(folder, cluster="", prefixes=100, more=""):
    file = folder / "small.toml"
    file.write_text(SCENARIO.format(cluster=cluster, prefixes=prefixes) + more)
    return file


def run(broker, scenario, *options, program=None):
    command = [BUILD / "tallycast-peers", broker, scenario, "--program", program or SERVERS[broker], *options]
    return subprocess.run(command, capture_output=True, text=True, timeout=300, check=False)


def report_of(done, status=0):
    assert done.returncode == status, done.stdout + done.stderr
    return json.loads(done.stdout)


def fault(do, role="switch"):
    return f'[[fault]]\nat_s = 0.1\ndo = "{do}"\nrole = "{role}"\nfor_s = 0.8\n'


@pytest.mark.parametrize("broker", SERVERS)
@pytest.mark.parametrize(
    "options, cluster, prefixes",
    [((), "", 100), (("--servers", "2", "--parts", "2"), "subscribers = 3", 3000)],
    ids=["one server", "two servers and parts, ticks of several blocks, and a replica that only publishes"],
)
def test_every_total_is_right_and_only_the_flood_is_flagged(tmp_path, broker, options, cluster, prefixes):
    report = report_of(run(broker, write_scenario(tmp_path, cluster, prefixes), *options))
    assert (report["wrong_totals"], report["totals_checked"], report["lost_messages"]) == (0, 300_000, 0)
    assert (report["floods_judged"], report["missed_floods"], report["false_flags"]) == (1, 0, 0)
    assert 0 < report["apply_p50_ms"] <= report["apply_p99_ms"]
    assert report["flag_p99_ms"] > 0 and report["entries_per_s"] > 0 and "saved_entries_per_s" not in report
    assert report["total_cores"] > report["switch_cores"] + report["aggregator_cores"] > report["switch_cores"] > 0


@pytest.mark.parametrize("store_every", ["1", "7"])
def test_jetstream_acknowledges_every_entry(tmp_path, store_every):
    options = ("--servers", "3", "--streams", "2", "--store-every", store_every)
    report = report_of(run("nats", write_scenario(tmp_path), *options))
    assert (report["wrong_totals"], report["unsaved_messages"], report["missed_floods"]) == (0, 0, 0)
    assert 0 < report["saved_entries_per_s"] <= 41_000 and report["ack_p99_ms"] > 0


def test_valkey_acknowledges_every_tick_that_it_syncs(tmp_path):
    report = report_of(run("valkey", write_scenario(tmp_path), "--servers", "2", "--ways", "2", "--fsync", *IN_MEMORY))
    assert (report["wrong_totals"], report["unsaved_messages"], report["missed_floods"]) == (0, 0, 0)
    assert 0 < report["saved_entries_per_s"] <= 41_000 and report["ack_p99_ms"] > 0


@pytest.mark.parametrize("do", ["kill", "pause"])
def test_ticks_that_are_sent_twice_outlive_a_server(tmp_path, do):
    report = report_of(run("valkey", write_scenario(tmp_path, more=fault(do)), "--servers", "3", "--ways", "2"))
    assert (report["faults_injected"], report["wrong_totals"], report["floods_judged"]) == (1, 0, 1)


def test_the_death_of_the_only_server_loses_counts_and_excuses_no_flood(tmp_path):
    report = report_of(run("valkey", write_scenario(tmp_path, more=fault("kill"))), status=1)
    assert report["wrong_totals"] > 0 and report["lost_messages"] > 0 and report["floods_judged"] == 1


def test_a_missing_server_is_named(tmp_path):
    done = run("nats", write_scenario(tmp_path), program=tmp_path / "absent")
    assert done.returncode == 2 and "absent" in done.stderr


@pytest.mark.parametrize(
    "broker, more, options, cause",
    [
        ("nats", fault("kill", "replica"), (), "faults other than a kill or a pause of a switch"),
        ("nats", "", ("--ways", "2"), "no more than --servers"),
        ("nats", "", ("--fsync",), "--fsync needs --streams"),
        ("valkey", "", ("--servers", "3", "--streams", "1"), "--streams needs nats"),
    ],
)
def test_what_cannot_be_run_is_refused(tmp_path, broker, more, options, cause):
    done = run(broker, write_scenario(tmp_path, more=more), *options)
    assert done.returncode == 2 and cause in done.stderr


def test_the_comparison_rewrites_only_its_part_of_the_page(tmp_path):
    pytest.importorskip("matplotlib")
    page = tmp_path / "page.md"
    page.write_text("Before.\n<!-- compare.py writes from here -->\nStale.\n<!-- to here -->\nAfter.\n")
    options = ["--build", BUILD, "--page", page, "--valkey", "redis-server", "--scenario", write_scenario(tmp_path)]
    options += ["--prefixes", "50", "--seconds", "1", "--search-seconds", "1", "--repeats", "1", *IN_MEMORY]
    # Debian 12's NATS cannot sync.
    rest = [
        "--systems",
        "tallycast",
        "valkey",
        "valkey-twice",
        "valkey-fsync",
        "nats",
        "jetstream",
        "jetstream-batched",
    ]
    for more in (["--systems", "tallycast", "valkey-twice"], ["--resume", "--conditions", "steady", *rest]):
        subprocess.run(
            [sys.executable, "-B", ROOT / "bench/peers/compare.py", *options, *more], check=True, timeout=600
        )

    text = page.read_text()
    assert text.startswith("Before.\n") and text.endswith("After.\n") and "Stale" not in text
    assert all(f"| {title} |" in text for title in ("steady", "a server dies", "a spray", "the greatest load held"))
    runs = [json.loads(line) for line in (tmp_path / "page/results.jsonl").read_text().splitlines()[1:]]
    steady = [run["system"] for run in runs if run["condition"] == "steady"]
    assert len(steady) == len(set(steady)) == 7
    assert all(run["wrong_totals"] == 0 and run["total_cores"] > 0 and run["carried"] > 0 for run in runs)
    assert "--rates-only 4 --no-reads" in runs[0]["options"]
    labels = set(ElementTree.parse(tmp_path / "page/load.svg").getroot().itertext())
    assert {"Tallycast", "Valkey, each tick twice"} <= labels


@pytest.mark.parametrize("limit", range(17))
def test_the_search_finds_the_greatest_load_held_in_a_few_runs(monkeypatch, limit):
    pytest.importorskip("matplotlib")
    monkeypatch.syspath_prepend(ROOT / "bench/peers")
    monkeypatch.setattr(sys, "dont_write_bytecode", True)
    compare = importlib.import_module("compare")
    runs = []
    while rung := compare.next_rung(list(range(1, 17)), 8, runs):
        flag_ms = 20 if rung <= limit else 900
        runs.append({"prefixes": rung, "problems": [], "offered": rung, "carried": rung, "flag_p99_ms": flag_ms})
    assert max((run["prefixes"] for run in runs if compare.held(run)), default=0) == limit
    assert len(runs) <= 6
