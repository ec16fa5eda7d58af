"""Files that are bad or have changed: at a start, at a reload, and under systemd."""

import os
import re
import shutil
import signal
import socket
import subprocess
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from harness import A, PROGRAM, ROOT, eventually, need, run


def replace_in(file, old, new):
    assert old in file.read_text()
    file.write_text(file.read_text().replace(old, new, 1))


@pytest.mark.parametrize(
    "name, old, new, part, nodes",
    [
        ("cluster.toml", "tick_ms = 10", "tick_ms = 20", "tuning", 8),
        (
            "cluster.toml",
            "[service]",
            '[[input]]\nreplicas = [1]\npcap = "p"\nstart_file = "s"\n[service]',
            "captures",
            1,
        ),
        ("cluster.toml", '"cluster.key"', '"api-token"', "cluster key", 8),
        ("cluster.toml", "tick_ms", "tick", "tuning.tick is not a known key", 8),
    ],
)
def test_a_reload_names_what_needs_a_restart(up, name, old, new, part, nodes):
    cluster = up()
    before = (cluster.dir / name).read_text()
    replace_in(cluster.dir / name, old, new)
    assert part in cluster.run("reload", status=1).stderr
    refusals = [node for node in cluster.nodes if node.call("/v1/reload", "")[0] == 409]
    assert len(refusals) == nodes and part in "".join(refusals[0].get("/v1/status")["problems"])
    (cluster.dir / name).write_text(f"# Only a comment is new.\n{before}")
    assert "3 of 3" in cluster.run("reload").stdout
    assert "reload" not in cluster.run("status").stdout


def test_a_reload_names_a_dead_ingress_and_does_not_wait_for_it(up):
    cluster = up()
    cluster.replicas[2].stop()
    replace_in(cluster.dir / "rules.toml", "pps = 0", "pps = 1000")
    assert "replica 2" in cluster.run("reload", status=1).stderr
    eventually(lambda: cluster.replicas[0].save({A: (10**8, 10**6)}) and cluster.replicas[0].alerts())


def test_new_rules_apply_even_if_another_change_needs_a_restart(up):
    cluster = up()
    replica = cluster.replicas[0]
    replace_in(cluster.file, "tick_ms = 10", "tick_ms = 11")
    replace_in(cluster.dir / "rules.toml", "pps = 0", "pps = 1000")
    assert "Restart the node" in cluster.run("reload", status=1).stderr
    eventually(lambda: replica.save({A: (10**8, 10**6)}) and replica.alerts())
    replica.restart()
    assert replica.call("/v1/reload", "")[0] == 200


BAD_FILES = {
    "prefixes.packed": f"{A}\n",
    "rules.toml": 'version = 1\n[[group]]\nname = "g"\nprefixes = ["10.0.0.0/8"]\n',
}


@pytest.mark.parametrize("name", [*BAD_FILES, "port"])
def test_a_replica_that_cannot_run_sends_nothing(up, name):
    cluster = up()
    replica, witness = cluster.replicas[0], cluster.witnesses[0]
    cluster.stop()
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as listener, socket.socket() as taken:
        listener.bind(("127.0.0.1", urlsplit(witness.url).port))
        if name == "port":
            taken.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            taken.bind(("127.0.0.1", urlsplit(replica.url).port))
            taken.listen()
        else:
            (cluster.dir / name).write_text(BAD_FILES[name])
        assert ("cannot serve HTTP" if name == "port" else name) in run(*replica.argv[1:], status=1).stderr
        with pytest.raises(BlockingIOError):
            listener.recv(2000, socket.MSG_DONTWAIT)


def test_a_replica_that_keeps_failing_waits_and_a_clean_stop_forgives_it(up, tmp_path):
    replica = up().replicas[0]
    option = ("--back-off", str(tmp_path / "failures"))
    for _ in range(3):
        replica.restart(*option)
    assert "waiting" not in replica.log.read_text()
    for seconds in (2, 4):
        replica.stop()
        replica.start(*option)
        eventually(lambda: replica.log.read_text().endswith(f"waiting {seconds} s\n"))
    replica.stop(signal.SIGTERM)
    replica.start(*option)
    eventually(replica.ready)
    assert replica.log.read_text().count("waiting") == 2


def test_the_units_weigh_against_other_services_and_the_drop_in_lifts_the_sandbox(tmp_path):
    built = Path(PROGRAM).parent / "packaging/tallycast-replica@.service"
    if not built.exists():
        pytest.skip("this build has no packaging")
    (tmp_path / built.name).write_text(built.read_text().replace("=tallycast replica", f"={PROGRAM} replica"))
    (tmp_path / "tallycast-replica@1.service.d").mkdir()
    shutil.copy(ROOT / "packaging/scripts.conf", tmp_path / "tallycast-replica@1.service.d")

    def analyze(*arguments):
        environment = {**os.environ, "SYSTEMD_UNIT_PATH": f"{tmp_path}:", "SYSTEMD_LOG_LEVEL": "debug"}
        return subprocess.run([need("systemd-analyze"), *arguments], env=environment, capture_output=True, text=True)

    def settings(number):
        dump = analyze("verify", f"tallycast-replica@{number}.service").stdout
        return dict(re.findall(r"^\s+(\w+): ?(.*)$", dump, re.MULTILINE))

    strict, loose = settings(0), settings(1)
    assert (strict["Slice"], strict["CPUWeight"], strict["ProtectSystem"]) == ("system.slice", "200", "strict")
    assert loose["ProtectSystem"] == "no" and "CapabilityBoundingSet" in set(strict) - set(loose)
    # Each of these implies NoNewPrivileges for a service that is not root's.
    implying = (
        r"^(NoNewPriv\w+|PrivateDevices|Protect(?:Kernel\w+|Clock)|Restrict\w+|Lock\w+|SystemCall\w+|MemoryD\w+)="
    )
    lifted = re.findall(implying + "no$", (ROOT / "packaging/scripts.conf").read_text(), re.MULTILINE)
    assert set(re.findall(implying, built.read_text(), re.MULTILINE)) == set(lifted)
