"""The program's switch, witnesses and aggregator, under replicas that embed the library."""

import json
import random
import re
import secrets
import shutil
import subprocess
import tomllib
from pathlib import Path

import pytest
from harness import PATIENCE_S, PROGRAM, ROOT, eventually, run

AGGREGATOR = '\n[[aggregator]]\naddress = "127.0.0.1:7530"\n'


@pytest.mark.parametrize("takes", ["updates", "sums"])
def test_the_example_cluster_file_runs_as_it_is(tmp_path, takes):
    text = (ROOT / "examples/cluster.toml").read_text().replace("packets_per_s = 50_000", "packets_per_s = 1e12")
    nodes = [("switch", 0), ("witness", 0), ("witness", 1), ("witness", 2)]
    if takes == "sums":
        text = text.replace("[[replica]]", '[[replica]]\ntakes = "sums"') + AGGREGATOR
        nodes.append(("aggregator", 0))
    file = tmp_path / "cluster.toml"
    # A loopback address of its own keeps this run's fixed ports apart from any other's.
    file.write_text(text.replace("127.0.0.1", f"127.{random.randint(1, 250)}.{random.randint(0, 250)}.1"))
    (tmp_path / "cluster.key").write_text(secrets.token_hex(32))

    assert "valid" in run("check", "--cluster", file).stdout
    mistyped = tmp_path / "mistyped.toml"
    mistyped.write_text(text.replace("hold_ms", "hold"))
    assert "hold" in run("check", "--cluster", mistyped, status=1).stderr
    assert "embed the library" in run("replica", "--cluster", file, "--id", 0, status=1).stderr
    running = [subprocess.Popen([PROGRAM, role, "--cluster", file, "--id", str(id)]) for role, id in nodes]
    try:
        run("found", "--cluster", file)
        for total in (1, 2):
            said = subprocess.check_output([Path(PROGRAM).parent / "examples/minimal", file], timeout=PATIENCE_S)
            assert f"greetings: {total}" in said.decode()
        status = json.loads(eventually(lambda: run("status", "--json", "--cluster", file)).stdout)
        assert [node["state"] for node in status["nodes"] if node["role"] == "replica"] == ["embedded"] * 3
        file.write_text(file.read_text().replace("packets_per_s = 1e12", "packets_per_s = 1000"))
        run("reload", "--cluster", file)
        said = subprocess.check_output([Path(PROGRAM).parent / "examples/drop_floods", file], timeout=PATIENCE_S)
        assert "over: 999\nunder: 999" in said.decode()
    finally:
        for process in running:
            process.terminate()
        assert [process.wait(PATIENCE_S) for process in running] == [0] * len(nodes)


def test_variables_are_added_and_grown_and_keep_their_totals(tmp_path):
    file = tmp_path / "cluster.toml"
    host = f"127.{random.randint(1, 250)}.{random.randint(0, 250)}.1"
    file.write_text((ROOT / "examples/cluster.toml").read_text().replace("127.0.0.1", host))
    (tmp_path / "cluster.key").write_text(secrets.token_hex(32))

    def greet():
        nodes = [("switch", 0), ("witness", 0), ("witness", 1), ("witness", 2)]
        running = [subprocess.Popen([PROGRAM, role, "--cluster", file, "--id", str(id)]) for role, id in nodes]
        try:
            run("found", "--cluster", file)
            return subprocess.check_output([Path(PROGRAM).parent / "examples/minimal", file], timeout=PATIENCE_S)
        finally:
            for process in running:
                process.terminate()
                process.wait(PATIENCE_S)

    def change(words, status=0):
        return run("variables", *words.split(), "--cluster", file, status=status).stderr

    assert b"greetings: 1" in greet()
    before = file.read_text()
    assert "can only grow" in change("grow requests --keys 8", status=1)
    assert "has no variable" in change("grow absent --keys 8", status=1)
    assert "already has" in change("add requests --keys 2048", status=1)
    assert "topics" in change("add errors --keys 2 --topics 3", status=1)
    assert file.read_text() == before
    change("grow greetings --keys 5000 --topics 2")
    change("add errors --keys 8")
    sizes = {variable["name"]: variable["keys"] for variable in tomllib.loads(file.read_text())["variable"]}
    assert sizes == {"greetings": 5000, "requests": 1024, "errors": 8}
    assert b"greetings: 2" in greet()


def test_the_commands_that_change_a_cluster_know_that_it_is_a_librarys(tmp_path):
    file = tmp_path / "cluster.toml"
    host = f"127.{random.randint(1, 250)}.{random.randint(0, 250)}.1"
    text = (ROOT / "examples/cluster.toml").read_text().replace("127.0.0.1", host)
    file.write_text('other_key_file = "other.key"\n' + text + '\n[[variable]]\nname = "traffic"\nkeys = 10\n')
    (tmp_path / "cluster.key").write_text(secrets.token_hex(32))
    (tmp_path / "other.key").write_text(secrets.token_hex(32))
    run("ingress", "add", "ams1", host, "--cluster", file, "--no-reload")
    nodes = [("switch", 0), ("witness", 0), ("witness", 1), ("witness", 2)]
    running = [subprocess.Popen([PROGRAM, role, "--cluster", file, "--id", str(id)]) for role, id in nodes]
    try:
        run("found", "--cluster", file)
        assert "embedded" in eventually(lambda: run("status", "--cluster", file)).stdout.split("ams1")[1]
        run("ingress", "retire", "ams1", "--cluster", file)
        # The second round of a change of key, before any node has restarted.
        file.write_text(
            re.sub(
                r'"(cluster|other).key"',
                lambda old: '"other.key"' if old[1] == "cluster" else '"cluster.key"',
                file.read_text(),
            )
        )
        assert "token" not in run("status", "--cluster", file).stdout
        for witness in tomllib.loads(file.read_text())["witness"]:
            shutil.copytree(tmp_path / witness["data_dir"], tmp_path / "gathered" / Path(witness["data_dir"]).name)
        reshard = ("reshard", "--shards", 2, "--cluster", file, "--folders", tmp_path / "gathered")
        assert "still runs" in run(*reshard, status=1).stderr
    finally:
        for process in running:
            process.terminate()
            process.wait(PATIENCE_S)
    run(*reshard)
    assert tomllib.loads(file.read_text())["variable"][-1] == {"name": "traffic", "keys": 10}
