"""The program's switch, witnesses and aggregator, under replicas that embed the library."""

import json
import random
import secrets
import subprocess
from pathlib import Path

import pytest
from harness import PATIENCE_S, PROGRAM, ROOT, eventually, run

AGGREGATOR = '\n[[aggregator]]\naddress = "127.0.0.1:7530"\n'


@pytest.mark.parametrize("takes", ["updates", "sums"])
def test_the_example_cluster_file_runs_as_it_is(tmp_path, takes):
    text = (ROOT / "examples/cluster.toml").read_text()
    nodes = [("switch", 0), ("witness", 0), ("witness", 1), ("witness", 2)]
    if takes == "sums":
        text = text.replace("[[replica]]", '[[replica]]\ntakes = "sums"') + AGGREGATOR
        nodes.append(("aggregator", 0))
    file = tmp_path / "cluster.toml"
    # A loopback address of its own keeps this run's fixed ports apart from any other's.
    file.write_text(text.replace("127.0.0.1", f"127.{random.randint(1, 250)}.{random.randint(0, 250)}.1"))
    (tmp_path / "cluster.key").write_text(secrets.token_hex(32))

    assert "valid" in run("check", "--cluster", file).stdout
    assert "embed the library" in run("replica", "--cluster", file, "--id", 0, status=1).stderr
    running = [subprocess.Popen([PROGRAM, role, "--cluster", file, "--id", str(id)]) for role, id in nodes]
    try:
        for total in (1, 2):
            said = subprocess.check_output([Path(PROGRAM).parent / "examples/minimal", file], timeout=PATIENCE_S)
            assert f"greetings: {total}" in said.decode()
        status = json.loads(eventually(lambda: run("status", "--json", "--cluster", file)).stdout)
        assert [node["state"] for node in status["nodes"] if node["role"] == "replica"] == ["embedded"] * 3
        run("reload", "--cluster", file)
    finally:
        for process in running:
            process.terminate()
        assert [process.wait(PATIENCE_S) for process in running] == [0] * len(nodes)
