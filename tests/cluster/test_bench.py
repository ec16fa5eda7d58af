"""`tallycast bench` on real processes. Nothing here depends on the machine's speed."""

import json
import signal
import socket
import subprocess
import tomllib
from pathlib import Path

import pytest
from harness import PATIENCE_S, PROGRAM, ROOT, eventually, run

SCENARIO = """
seconds = {seconds}
[cluster]
replicas = 4
prefixes = 5_000
{cluster}
[traffic]
prefixes_per_tick = 20
total_gbps = 0.5
[detect]
threshold_gbps = 1
[[flood]]
at_s = 0.1
seconds = 0.8
times_threshold = 4
[[flood]]
at_s = 0.1
seconds = 0.8
ingresses = 2
times_threshold = 0.5
"""
WRONG = ("wrong_totals", "false_fresh", "missed_floods", "false_flags")


def fault(at_s, do, role, **more):
    keys = {"at_s": at_s, "do": do, "role": role, **more}
    return "[[fault]]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items())


@pytest.fixture
def scenario(tmp_path):
    def write(*more, seconds=1, cluster="", name="test"):
        path = tmp_path / f"{name}.toml"
        path.write_text(SCENARIO.format(seconds=seconds, cluster=cluster) + "".join(more))
        return path

    return write


def bench(path, *options, status=0):
    output = run("bench", path, "--json", "--verbose", "--dir", path.parent / "runs", *options, status=status).stdout
    assert "Sanitizer" not in output, output
    return json.loads(output)


def test_a_healthy_run_checks_everything_and_leaves_nothing(scenario, tmp_path):
    report = bench(
        scenario(cluster="subscribers = 3\npartial_subscribers = 1\ntopics = 4"), "--set", "switch_threads=1"
    )
    assert [report[field] for field in WRONG] == [0, 0, 0, 0]
    assert report["totals_checked"] == 12_500
    assert report["floods_judged"] == 1
    assert report["overrides"] == "--set switch_threads=1"
    assert None not in report.values()
    assert not list((tmp_path / "runs").iterdir())


@pytest.mark.parametrize("role", ["aggregator", "witness"])
def test_subscribers_of_every_kind_take_sums_while_their_sources_fail(scenario, role):
    path = scenario(
        "[[spray]]\nat_s = 0.2\nseconds = 0.3\ningresses = 2\nprefixes_per_tick = 4000\n",
        fault(1.0, "kill", role, for_s=0.3),
        fault(1.2, "kill", "replica", for_s=0.3, disk="empty"),
        fault(1.8, "pause", role, count=2, for_s=0.3),
        cluster="aggregators = 2\npartial_subscribers = 1\ntopics = 4",
        seconds=3,
    )
    report = bench(path, "--rates-only", "1")
    assert [report[field] for field in WRONG] == [0, 0, 0, 0]
    assert (report["totals_checked"], report["floods_judged"], report["faults_injected"]) == (12_500, 1, 3)
    assert report["aggregator_cores"] > 0 and report["apply_p50_ms"] > 0 and report["deliveries_per_s"] == 0
    assert None not in report.values()


@pytest.mark.parametrize("aggregators", [0, 2])
def test_shards_keep_every_total_through_a_restart_of_everything(scenario, aggregators):
    path = scenario(fault(1.0, "kill", "replica", for_s=0.2), fault(1.6, "kill", "all", for_s=0.2), seconds=3)
    report = bench(path, "--shards", "3", "--aggregators", aggregators)
    assert [report[field] for field in WRONG] == [0, 0, 0, 0]
    assert (report["totals_checked"], report["floods_judged"]) == (20_000, 1)
    assert "shards 3, topics 3" in report["cluster"]


def test_a_map_delays_what_crosses_it_and_a_cut_region_catches_up(scenario):
    region = '[[region]]\nname = "{0}"\nreplicas = {1}\nswitches = {2}\nwitnesses = 1\ndelay_ms = 2\n'
    regions = [region.format("west", 2, 1), region.format("east", 2, 1), region.format("north", 0, 0)]
    pairs = [["west", "east"], ["west", "north"], ["east", "north"]]
    paths = [f"[[path]]\nbetween = {json.dumps(pair)}\nrtt_ms = 60\n" for pair in pairs]
    cut = '[[fault]]\nat_s = 1.5\ndo = "cut"\nregion = "east"\nfor_s = 0.5\n'
    report = bench(scenario(*regions, *paths, cut, seconds=3))
    assert [report[field] for field in WRONG] == [0, 0, 0, 0]
    assert report["floods_judged"] == 1 and report["long_haul_mbit"] > 0 and report["datagrams_lost"] > 0
    assert report["flag_worst_ms"] - report["flag_over_light_worst_ms"] >= 29
    # Both need a witness in another region.
    assert min(report["ack_p99_ms"], report["catch_up_ms"]) >= 30


def test_subscribers_take_updates_beside_aggregators(scenario):
    report = bench(scenario(), "--aggregators", "2", "--takes", "updates")
    assert [report[field] for field in WRONG] == [0, 0, 0, 0]
    assert report["deliveries_per_s"] > 0 and report["aggregator_cores"] > 0 and report["floods_judged"] == 1
    assert report["overrides"] == "--aggregators 2 --takes updates"


def test_subscribers_that_only_take_rates_need_make_no_reads(scenario):
    report = bench(scenario(), "--aggregators", "2", "--rates-only", "4", "--no-reads")
    assert (report["reads_judged"], report["floods_judged"], report["own_age_p99_ms"]) == (0, 1, None)
    assert report["saved_entries_per_s"] > 0 and report["machine_cores"] > 0


def test_throttled_nodes_lose_datagrams_and_count_as_up(scenario):
    faults = [
        fault(1.0, "throttle", "all", for_s=0.5, datagrams_per_s=100),
        fault(1.2, "throttle", "switch", for_s=0.6, datagrams_per_s=1),
    ]
    report = bench(scenario(*faults, seconds=2))
    assert (report["faults_injected"], report["catch_up_ms"], report["totals_checked"]) == (2, 0, 20_000)
    assert report["datagrams_lost"] > 0 and report["switch_datagrams_per_s"] > 0


def test_nodes_have_the_tuning_that_init_writes_and_the_report_names_their_priorities(scenario, tmp_path):
    report = bench(scenario(), "--keep")
    (tmp_path / "prefixes.txt").write_text("192.0.2.0/24\n")
    hosts = ",".join(["127.0.0.1"] * 4)
    run("init", "--dir", tmp_path / "deployed", "--prefixes", tmp_path / "prefixes.txt", "--hosts", hosts)
    files = [tmp_path / "deployed/cluster.toml", *(tmp_path / "runs").glob("*/cluster.toml")]
    deployed, measured = (tomllib.loads(file.read_text())["tuning"] for file in files)
    assert measured == deployed | {"trunk_bytes": 1472}
    assert report["priorities"].startswith(("the program's own", "none raised"))


def test_the_report_names_larger_datagrams(scenario):
    assert "up to 8972 bytes" in bench(scenario(), "--set", "trunk_bytes=8972")["trunk"]


def test_the_load_curve_runs_each_load_and_draws_them(scenario, tmp_path):
    path = scenario("[expect]\ndrain_ms_max = 1\n")
    options = ["--scenario", path, "--saved-per-s", "8000", "--loads", "1", "5"]
    subprocess.run([ROOT / "bench/load_curve.py", tmp_path / "curve", f"ours={PROGRAM}", *options], check=True)
    runs = [json.loads(line) for line in (tmp_path / "curve.jsonl").read_text().splitlines()]
    assert [(run["load"], run["offered_per_s"], run["wrong_totals"]) for run in runs] == [(1, 8000, 0), (5, 40_000, 0)]
    assert runs[1]["entries_per_s"] > runs[0]["entries_per_s"]
    assert "ours" in (tmp_path / "curve.svg").read_text()


def test_an_expectation_that_does_not_hold_fails_the_run(scenario):
    output = run("bench", scenario("[expect]\nevictions_min = 1\n"), status=1).stdout
    assert "FAILED: evictions is 0, expected at least 1" in output


def test_every_kind_of_fault_on_a_bad_network(scenario):
    path = scenario(
        "[network]\nloss = 0.02\nloss_burst = 2\nduplicate = 0.01\nreorder = 0.01\ndelay_ms = 0.5\njitter_ms = 0.5\n",
        fault(1.5, "kill", "replica", count=2, for_s=0.2, disk="old"),
        fault(1.6, "kill", "witness", for_s=0.2, disk="empty"),
        fault(2.0, "pause", "switch", for_s=0.2, every_s=0.7),
        fault(2.2, "kill", "leaf", for_s=0.2),
        fault(2.4, "deafen", "replica", for_s=0.2),
        fault(2.4, "mute", "replica", for_s=0.2),
        fault(2.5, "isolate", "replica", count=4, for_s=0.2),
        fault(3.5, "kill", "all", for_s=0.2),
        seconds=4,
    )
    report = bench(path)
    assert report["faults_injected"] == 10
    assert report["totals_checked"] == 20_000
    assert report["datagrams_lost"] > 0 and report["repair_ratio"] > 0 and report["catch_up_ms"] > 0


@pytest.mark.parametrize("do, role, count, live", [("kill", "replica", 1, 3), ("isolate", "switch", 2, 4)])
def test_a_fault_that_never_ends(scenario, do, role, count, live):
    assert bench(scenario(fault(1.5, do, role, count=count), seconds=2))["totals_checked"] == live * 5_000


def test_it_notices_when_saved_updates_are_really_lost(scenario):
    # With every mark gone, nothing shows that the witnesses' folders are old.
    old = fault(1.5, "kill", "witness", count=3, for_s=0.1, disk="old")
    unmarked = fault(1.5, "kill", "replica", count=4, for_s=0.1, disk="empty")
    report = bench(scenario(old, unmarked, seconds=2), status=1)
    assert report["wrong_totals"] > 0 and report["converge_ms"] is None


def test_it_notices_when_stale_answers_are_really_called_fresh(scenario):
    path = scenario(fault(1.5, "deafen", "replica", for_s=1.5), seconds=3.5)
    report = bench(path, "--set", "freshness_bound_ms=5000", status=1)
    assert report["false_fresh"] > 0 and report["wrong_totals"] == 0


@pytest.mark.parametrize(
    "options, cause",
    [
        (("--set", "speed=9"), "tuning.speed is not a known key"),
        (("--set", "registers"), "name=value"),
        (("--rates-only", "1"), "it needs aggregators"),
        (("--takes", "sums"), "--takes sums needs aggregators"),
        (("--seconds", "0"), "--seconds must be from"),
        (("--hosts", "127.0.0.1,127.0.0.2"), "requires"),
        (("--hosts", "127.0.0.1", "--host-index", "1", "--key-file", "key"), "less than the number of hosts"),
    ],
)
def test_bad_options_are_refused(scenario, options, cause):
    assert cause in run("bench", scenario(), *options, status=2).stderr


def test_an_interrupt_ends_the_nodes_and_removes_their_folders(scenario, tmp_path):
    command = [PROGRAM, "bench", scenario(seconds=600), "--dir", tmp_path / "runs"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        eventually(lambda: len(list(tmp_path.glob("runs/*/*.log"))) == 9)
        pids = subprocess.check_output(["pgrep", "-f", str(tmp_path / "runs")], text=True).split()
        assert len(pids) > 9
        process.send_signal(signal.SIGINT)
        assert "interrupted" in process.communicate(timeout=PATIENCE_S)[1]
    assert not [pid for pid in pids if Path(f"/proc/{pid}").exists()]
    assert not list((tmp_path / "runs").iterdir())


def test_a_caller_that_ignores_its_children_still_gets_the_exit_status(scenario):
    command = ["env", "--ignore-signal=CHLD", PROGRAM, "bench", scenario(), "--set", "speed=9"]
    assert subprocess.run(command, capture_output=True, timeout=PATIENCE_S).returncode == 2


def test_a_second_tier_of_leaves_outlives_each_leaf_above_it(scenario):
    faults = [fault(1.0 + turn / 2, "kill", "leaf", for_s=0.3) for turn in range(4)]
    limits = ("--set", "switch_batch_ms=5", "--set", "switch_batch_ms=1")
    report = bench(scenario(*faults, seconds=3, cluster="leaves = 4"), "--first-tier", "2", *limits)
    assert report["faults_injected"] == 4 and report["totals_checked"] == 20_000
    assert [report[figure] for figure in WRONG] == [0, 0, 0, 0]


@pytest.fixture
def host(tmp_path):
    """Starts one of `count` hosts, each on a loopback address that only this test uses."""
    processes = []
    with socket.socket() as token:
        token.bind(("127.0.0.1", 0))
        network = "127.{}.{}".format(*divmod(token.getsockname()[1], 256))

        def start(path, index, count, *options, secret="a secret of some length"):
            key = tmp_path / f"key{len(processes)}"
            key.write_text(secret + "\n")
            hosts = ",".join(f"{network}.{i + 1}:9400" for i in range(count))
            command = [
                PROGRAM,
                "bench",
                path,
                "--json",
                "--hosts",
                hosts,
                "--host-index",
                str(index),
                "--key-file",
                key,
            ]
            processes.append(
                subprocess.Popen([*command, *options], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
            )
            return processes[-1]

        yield start
    for process in processes:
        process.terminate()
        process.wait(PATIENCE_S)


def outcome(process, status):
    output, errors = process.communicate(timeout=3 * PATIENCE_S)
    assert process.returncode == status, output + errors
    return json.loads(output) if status == 0 else errors


@pytest.mark.parametrize("options", [(), ("--service-hosts", "1", "--first-tier", "1", "--set", "trunk_bytes=9000")])
def test_three_hosts_make_one_report(scenario, host, options):
    path = scenario(fault(1.5, "kill", "switch", for_s=0.2), fault(1.5, "kill", "replica", for_s=0.2), seconds=2)
    reports = [outcome(process, 0) for process in [host(path, index, 3, *options) for index in (2, 0, 1)]]
    assert reports[0] == reports[1] == reports[2]
    assert reports[0]["totals_checked"] == 20_000
    assert ("leaves 2" if options else "leaves 3") in reports[0]["cluster"]
    assert reports[0]["clock_error_ms"] > 0 and reports[0]["clock_offsets_ms"].count("+-") == 3


def test_a_host_with_another_key_is_dropped_and_the_run_goes_on(scenario, host):
    path = scenario()
    first = host(path, 0, 2)
    assert "--key-file" in outcome(host(path, 1, 2, secret="another secret altogether"), 2)
    second = host(path, 1, 2)
    assert outcome(first, 0) == outcome(second, 0)


def test_hosts_with_different_scenarios_refuse_each_other(scenario, host):
    first, second = host(scenario(), 0, 2), host(scenario(seconds=2, name="other"), 1, 2)
    assert "another scenario" in outcome(first, 2)
    assert "left the run" in outcome(second, 2)
