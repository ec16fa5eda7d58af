"""Release 0.9.2 wrote the fixture. Its second revision revoked one token and lowered another, and a restore then moved
switch 1. `older.toml` is the cluster file of the first."""

import hashlib
import json
import re
import shutil
import tomllib

import pytest
from harness import PROGRAM, ROOT, A, Node, eventually, run
from hosted import await_ready
from test_access import bearer
from test_revoked_tokens import start, stop


@pytest.fixture
def folder(tmp_path):
    return shutil.copytree(ROOT / "tests/fixtures/revisions-0.9.2", tmp_path / "cluster")


def check(cluster):
    tokens = json.loads((cluster.dir / "tokens.json").read_text())
    for node in cluster.nodes:
        statuses = {name: node.call("/v1/reload", "", bearer(token))[0] for name, token in tokens.items()}
        assert statuses == {"leaver": 401, "lowered": 403, "kept": 200}
    rules = re.sub(r"# tallycast: .*\n", "", (ROOT / "tests/fixtures/revisions-0.9.2/rules.toml").read_text())
    in_force = {hashlib.sha256(text.encode()).hexdigest() for text in (rules, (cluster.dir / "rules.toml").read_text())}
    assert cluster.replicas[0].get("/v1/status")["rules"] in in_force
    cluster.await_totals({A: (1500, 1)})


def test_tokens_rules_and_a_move_outlast_the_upgrade_and_an_older_file(folder, resume):
    shutil.copy(folder / "older.toml", folder / "cluster.toml")
    (folder / "cluster.toml.applied").unlink()
    (folder / "rules.toml").write_text("version = 1\n")
    moved = re.search(r"127\.0\.0\.3:\d+", (ROOT / "tests/fixtures/revisions-0.9.2/cluster.toml").read_text())[0]
    cluster = resume(folder)
    assert cluster.switches[1].url == f"http://{moved}" and "pps = 4321" in (folder / "rules.toml").read_text()
    check(cluster)
    said = cluster.run("apply", "--dry-run").stdout
    assert "cluster.toml: no change\nrules.toml: no change" in said
    older = cluster.file.with_name("older.toml")
    older.write_text(older.read_text().replace(moved.replace(".3:", ".1:"), moved))
    shutil.copy(older, cluster.file)
    said = cluster.run("apply", status=1).stderr
    assert "were revoked" in said and "leaver" in said and "lowered" in said


def test_a_backup_brings_its_revision_back(folder, resume):
    shutil.copy(folder / "older.toml", folder / "cluster.toml")
    cluster = resume(folder)
    stop(cluster.nodes, loses_folders=True)
    (folder / "cluster.toml.applied").unlink()
    (folder / "rules.toml").write_text("version = 1\n")
    start(cluster.nodes)
    assert "run by revision" in cluster.run("restore", folder / "backup").stdout
    await_ready(cluster.nodes)
    shutil.copy(ROOT / "tests/fixtures/revisions-0.9.2/rules.toml", folder)
    check(cluster)


def test_the_first_format_of_a_nodes_tokens_is_read(folder, resume):
    shutil.copy(folder / "older.toml", folder / "cluster.toml")
    (folder / "cluster.toml.applied").unlink()
    file, token = folder / "switch-0/tokens", json.loads((folder / "tokens.json").read_text())["kept"]
    names = "".join(file.read_text().splitlines(keepends=True)[2:5])
    record = f"tokens 1\n{names}{hashlib.sha256(token.encode()).hexdigest()} 1 0.0 0\n"
    file.write_text(f"{hashlib.sha256(record.encode()).hexdigest()[:12]}\n{record}")
    assert resume(folder).switches[0].call("/v1/status", headers=bearer(token))[0] == 401


@pytest.fixture
def short_windows(tmp_path):
    """A running cluster, to which the same release applied windows of 5 and 2 ms, and `ban_prefixes = true`."""
    folder = shutil.copytree(ROOT / "tests/fixtures/short-windows-0.9.2", tmp_path / "cluster")
    file, token, nodes = folder / "cluster.toml", (folder / "api-token").read_text().strip(), []
    for role in ("switch", "witness", "replica"):
        for number, spec in enumerate(tomllib.loads(file.read_text())[role]):
            argv = [PROGRAM, role, "--cluster", str(file), "--id", str(number)]
            files = dict(data_dir=folder / spec["data_dir"], log=tmp_path / f"{role}-{number}.log")
            nodes.append(
                Node(dict(role=role, id=number, pid=0, http=f"http://{spec['http']}", argv=argv, **files), token)
            )
            nodes[-1].start()
    yield nodes[-1]
    for node in nodes:
        node.process.kill()
        node.process.wait()


def test_applied_rules_that_are_now_refused_run_amended_until_others_are_applied(short_windows):
    replica, file, rules = short_windows, short_windows.file("cluster.toml"), short_windows.file("rules.toml")

    def amendments():
        return re.findall(r"run with (.*?) in its place", " ".join(replica.get("/v1/status")["problems"]))

    eventually(lambda: amendments() == ["10", 'ban_unit = "host"'])
    eventually(lambda: replica.publish({A: (1500, 10**6)}) and replica.alerts())
    for cause, old, new in ("must be from 10", r"window_ms = \d+", "window_ms = 10"), ("ban_unit", "ban_pre.*", ""):
        for command in ("check", "apply"):
            assert cause in run(command, "--cluster", file, status=1).stderr
        rules.write_text(re.sub(old, new, rules.read_text()))
    run("apply", "--cluster", file)
    eventually(lambda: not amendments())
