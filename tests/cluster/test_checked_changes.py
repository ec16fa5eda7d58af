"""What no node could run by is refused before any file or node changes."""

import json
import re
import shutil
import signal
import tomllib

import pytest
from harness import A, eventually, run

HOST = "192.0.2.53/32"


def test_rules_with_too_many_windows_fail_the_check_and_change_nothing(up, tmp_path):
    actions = f'[actions]\njson_lines = "{tmp_path}/actions.jsonl"\n'
    prefixes = [f"10.0.{i}.0/24" for i in range(16)]
    cluster = up(replicas=1, prefixes=[A, *prefixes], rules=f"version = 1\n{actions}")
    eventually(lambda: cluster.replicas[0].call("/v1/ban", json.dumps({"prefix": HOST}))[0] == 200)
    groups = "".join(
        f'[[group]]\nname = "g{i}"\nprefixes = ["{prefix}"]\npps = 1000\nwindow_ms = {100 + 10 * i}\n'
        for i, prefix in enumerate(prefixes)
    )
    (tmp_path / "rules.toml").write_text(f'version = 1\n[detect]\nallow = ["{HOST}"]\n{groups}{actions}')
    for command in ("check", "reload"):
        assert "17 different windows" in cluster.run(command, status=1).stderr
    assert eventually(lambda: cluster.replicas[0].get("/v1/bans")["bans"])[0]["prefix"] == HOST


def test_a_change_of_prefixes_that_would_void_a_rule_is_not_recorded(up):
    other, half = "192.0.2.80/32", "198.51.100.0/25"
    group = f'[[group]]\nname = "resolvers"\nprefixes = ["{HOST}", "{half}"]\npps = 20000\n'
    rules = f'version = 1\n[detect]\nallow = ["{other}"]\n{group}'
    cluster = up(replicas=1, prefixes=["192.0.2.0/24", HOST, other, "198.51.100.1/32"], rules=rules)
    for verb, prefix, rule in (
        ("retire", HOST, "resolvers"),
        ("retire", other, "allow"),
        ("add", "198.51.100.0/24", "resolvers"),
    ):
        said = cluster.run("prefixes", verb, prefix, status=1).stderr
        assert "nothing was changed" in said and f"rule '{rule}'" in said
    assert cluster.replicas[0].get("/v1/status")["prefix_changes"] == 0
    cluster.run("prefixes", "retire", "198.51.100.1/32")


def test_a_replica_makes_its_folder_and_keeps_its_history_there(up):
    cluster = up(replicas=1, rules="version = 1\n[detect]\npps = 1000\n")
    replica = cluster.replicas[0]
    replica.stop()
    shutil.rmtree(cluster.dir / tomllib.loads(cluster.file.read_text())["replica"][0]["data_dir"])
    replica.start()
    eventually(replica.ready)
    eventually(lambda: replica.publish({A: (10**7, 10**5)}) and replica.get("/v1/attacks")["attacks"])
    replica.stop(signal.SIGTERM)
    replica.start()
    assert eventually(lambda: replica.get("/v1/attacks")["attacks"])[0]["prefix"] == A


@pytest.mark.parametrize("what", ["inputs", "keys", "tuning"])
def test_a_host_that_was_left_on_an_old_cluster_file_is_named(up, what):
    cluster = up(replicas=2)
    newer, text = cluster.dir / "newer.toml", cluster.file.read_text()
    (cluster.dir / "next.key").write_text("5a" * 32)
    (cluster.dir / "next.key").chmod(0o600)
    newer.write_text(
        {
            "inputs": f'{text}\n[[input]]\nreplicas = [1]\nsflow = "127.0.0.1:6343"\n',
            "keys": f'other_key_file = "next.key"\n{text}',
            "tuning": re.sub(r"(?m)^freshness_bound_ms.*\n", "", text).replace(
                "[tuning]", "[tuning]\nfreshness_bound_ms = 9"
            ),
        }[what]
    )
    cluster.run("reload")
    said = run("reload", "--cluster", newer, status=1).stderr
    assert f"other {what}" in said and "replica 1" in said and ("replica 0" in said) == (what != "inputs")
    assert f"other {what}" in run("status", "--cluster", newer).stdout


def test_a_replica_that_refuses_publishes_says_that_it_is_blind(up):
    cluster = up(replicas=1, rules="version = 1\n[detect]\npps = 1000\n")
    replica = cluster.replicas[0]
    for witness in cluster.witnesses[:2]:
        witness.stop()

    def is_blind():
        assert replica.publish({A: (1, 1)})[0] == 503
        detection = replica.get("/v1/status")["detection"]
        return detection["state"] == "blind" and "publishes_refused" in detection["causes"]

    eventually(is_blind)


@pytest.mark.parametrize(
    "old, new, cause",
    [
        ("[service]", '[[input]]\nsflow = "0.0.0.0:6343"\n[service]', "replica 1 both have UDP port 6343"),
        ("[service]", '[[input]]\nreplicas = [0]\nsflow = "[::]:7400"\n[service]', "both have UDP port 7400"),
        ("[service]", '[[input]]\nreplicas = [0]\nsflow = "[zz::1]:6343"\n[service]', "no numeric address"),
        ('http = "127.0.0.1:7401"', 'http = "127.0.0.1:7400"', "both have TCP port 7400"),
        ("witness-1", "witness-0", "witness 0 and witness 1 both have the folder"),
    ],
)
def test_a_port_or_folder_that_two_nodes_of_a_host_have_fails_the_check(tmp_path, old, new, cause):
    file = tmp_path / "site/cluster.toml"
    (tmp_path / "list").write_text(A)
    hosts = ("--hosts", "127.0.0.1,127.0.0.1,127.0.0.1", "--data-dir", tmp_path / "data")
    run("init", "--dir", file.parent, "--prefixes", tmp_path / "list", *hosts)
    run("check", "--cluster", file)
    file.write_text(file.read_text().replace(old, new))
    assert cause in run("check", "--cluster", file, status=1).stderr


def test_up_and_init_change_nothing_for_rules_that_do_not_fit(up, tmp_path):
    cluster = up(replicas=1)
    cluster.stop()
    bad = tmp_path / "bad.toml"
    bad.write_text('version = 1\n[[group]]\nname = "g"\nprefixes = ["203.0.113.0/24"]\npps = 5\n')
    before = {file: file.read_bytes() for file in cluster.dir.glob("*.toml*")}
    for options in (("--rules", bad), ("--threshold-pps", 0.0001)):
        run("up", "--dir", cluster.dir, *options, status=1)
        assert {file: file.read_bytes() for file in cluster.dir.glob("*.toml*")} == before
        prefixes = ("--prefixes", cluster.dir / "prefixes.packed")
        run("init", "--dir", tmp_path / "site", *prefixes, "--hosts", "127.0.0.1", *options, status=1)
        assert list(tmp_path.glob("site/*")) == []
