"""What the commands that rewrite a cluster's files must keep, and what they must refuse."""

import os
import shutil
import socket
import subprocess
import tomllib

import pytest
from harness import PROGRAM, A, eventually, run

SAVED = {A: (1500, 1)}


@pytest.fixture
def stopped(up):
    cluster = up("--threshold-pps", 123, replicas=2)
    cluster.replicas[0].save(SAVED)
    cluster.stop()
    return cluster


def edit(file, old, new):
    assert old in file.read_text()
    file.write_text(file.read_text().replace(old, new))


def as_version_1(file):
    edit(file, "identity =", "#")
    edit(file, "version = 2", "version = 1")


def assert_waits_for_its_folders(cluster):
    with subprocess.Popen([PROGRAM, "up", "--dir", cluster.dir], stdout=subprocess.DEVNULL) as again:
        try:
            eventually(lambda: "accept-loss" in cluster.run("status", status=1).stdout)
            cluster.run("get", A, status=1)
        finally:
            again.terminate()


def test_up_goes_on_using_folders_and_files_that_were_moved(stopped, resume, tmp_path):
    (tmp_path / "disk").mkdir()
    for witness in stopped.witnesses:
        shutil.move(witness.data_dir, tmp_path / "disk")
        edit(stopped.file, f'"witness-{witness.id}"', f'"{tmp_path}/disk/witness-{witness.id}/"')
    for name in ("cluster.key", "prefixes.packed", "rules.toml"):
        shutil.move(stopped.dir / name, tmp_path / "disk")
        edit(stopped.file, f'"{name}"', f'"../disk/{name}"')
    before = tomllib.loads(stopped.file.read_text())
    resume(stopped.dir).await_totals(SAVED)
    after = tomllib.loads(stopped.file.read_text())
    assert [after[key] for key in ("name", "key_file", "service")] == [
        before[key] for key in ("name", "key_file", "service")
    ]
    assert not (stopped.dir / "witness-0").exists() and not (stopped.dir / "cluster.key").exists()


@pytest.mark.parametrize("of_an_earlier_release", [False, True])
def test_up_does_not_take_missing_folders_for_a_new_cluster(stopped, of_an_earlier_release):
    if of_an_earlier_release:
        as_version_1(stopped.file)
        edit(stopped.file, 'name = "cluster-', "# ")
    for witness in stopped.witnesses:
        shutil.rmtree(witness.data_dir)
    assert_waits_for_its_folders(stopped)


def test_a_refused_up_changes_nothing(stopped):
    stopped.file.write_text(stopped.file.read_text() + '[[input]]\nreplicas = [1]\nsflow = "127.0.0.1:6343"\n')
    before = {file: file.read_bytes() for file in stopped.dir.iterdir() if file.is_file()}
    refusal = run("up", "--dir", stopped.dir, "--replicas", 1, "--threshold-pps", 5, status=1).stderr
    assert "must list replica ids below 1" in refusal and "draft" not in refusal
    assert {file: file.read_bytes() for file in stopped.dir.iterdir() if file.is_file()} == before
    (stopped.dir / "rules.toml").unlink()
    assert "rules.toml" in run("up", "--dir", stopped.dir, status=1).stderr


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give files away")
def test_commands_that_root_runs_leave_the_files_to_the_nodes(stopped):
    for file in (stopped.dir, *stopped.dir.rglob("*")):
        os.chown(file, -1, 65534)
        file.chmod(0o750 if file.is_dir() else 0o640)
    commands = ["ingress add ams1 127.0.0.1 --no-reload", "prefixes renumber 203.0.113.0/24"]
    for command in commands:
        subprocess.run([PROGRAM, *command.split(), "--cluster", stopped.file], umask=0o077)
    files = {file.name: file.stat() for file in stopped.dir.rglob("*") if file.suffix != ".lock"}
    assert {"prefixes-1.packed", "witness-0-of-3-1"} <= set(files)
    assert [name for name, file in files.items() if (file.st_gid, file.st_mode & 0o067) != (65534, 0o040)] == []


def gather(cluster, folder):
    for witness in cluster.witnesses:
        shutil.copytree(witness.data_dir, folder / witness.data_dir.name)
    return "--folders", folder


def test_a_second_rebuild_takes_no_leftover_and_keeps_the_way_back(stopped, resume, tmp_path):
    folders = gather(stopped, tmp_path / "gathered")
    stopped.run("reshard", "--shards", 2, *folders)
    assert "--not-started" in stopped.run("reshard", "--shards", 1, *folders, status=1).stderr
    assert "before-reshard-2." in stopped.run("reshard", "--shards", 1, *folders, "--not-started").stdout
    shutil.copytree(stopped.witnesses[0].data_dir, tmp_path / "gathered/witness-0-of-3/witness-0-of-3")
    assert "inside another" in stopped.run("reshard", "--shards", 2, *folders, "--not-started", status=1).stderr
    shutil.copy(f"{stopped.file}.before-reshard", stopped.file)
    resume(stopped.dir).await_totals(SAVED)


def test_rebuilt_folders_must_be_there_and_can_be_gathered_once_they_have_run(stopped, resume, tmp_path):
    as_version_1(stopped.file)
    stopped.run("reshard", "--shards", 2)
    again = resume(stopped.dir)
    again.stop()
    stopped.run("reshard", "--shards", 1, *gather(again, tmp_path / "gathered"))
    assert "nothing was changed" in run("found", "--cluster", stopped.dir / "cluster.toml.before-reshard").stdout
    assert_waits_for_its_folders(stopped)


def test_gathered_folders_are_refused_until_every_port_is_closed(up, tmp_path):
    cluster = up(replicas=1)
    folders = gather(cluster, tmp_path / "gathered")
    cluster.replicas[0].save({A: (1, 1)})
    (cluster.dir / "api-token").write_text("a-token-that-no-node-has-yet")
    assert "still runs" in cluster.run("reshard", "--shards", 2, *folders, status=1).stderr
    cluster.stop()
    assert "folders are old" in cluster.run("reshard", "--shards", 2, *folders, status=1).stderr
    folders = gather(cluster, tmp_path / "gathered-again")
    # It accepts connections and says nothing, as a paused node does.
    with socket.create_server(("127.0.0.1", 0)) as silent:
        old = cluster.replicas[0].url.removeprefix("http://")
        edit(cluster.file, f'http = "{old}"', f'http = "127.0.0.1:{silent.getsockname()[1]}"')
        assert "replica 0 may still run" in cluster.run("reshard", "--shards", 2, *folders, status=1).stderr
        cluster.run("reshard", "--shards", 2, *folders, "--assume-stopped")
