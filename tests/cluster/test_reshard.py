"""Changing the number of shards of a cluster that has data, and what that shares with renumbering."""

import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import pytest
from harness import as_snapshot, PATIENCE_S, PROGRAM, V6, A, B, Cluster, run

PREFIXES = [f"10.{high}.{low}.0/24" for high in range(2) for low in range(100)] + [A, B, V6]
TOTALS = {prefix: (2**63 + index, index + 1) for index, prefix in enumerate(PREFIXES)}
ADDED = "203.0.113.0/24"
REBUILDS = [("reshard", "--shards", "2"), ("prefixes", "renumber")]


def files_in(folders):
    return {file: file.read_bytes() for folder in folders for file in folder.iterdir()}


def test_totals_and_added_prefixes_outlast_each_change_of_shards(up):
    cluster = up("--spare-keys", 8, "--aggregators", 1, prefixes=PREFIXES, replicas=2)
    cluster.run("prefixes", "add", ADDED)
    cluster.replicas[0].save(TOTALS)
    assert "another process is using" in cluster.run("reshard", "--shards", 3, status=1).stderr
    for saves, shards in enumerate((3, 2, 1), start=1):
        try:
            cluster.replicas[1].save({ADDED: (10, 1)})
        finally:
            cluster.stop()
        old = [witness.data_dir for witness in cluster.witnesses]
        before = files_in(old)
        cluster.run("reshard", "--shards", shards)
        assert files_in(old) == before
        cluster = Cluster(cluster.dir)
        try:
            assert (len(cluster.witnesses), len(cluster.aggregators)) == (3 * shards, 1)
            cluster.await_totals({**TOTALS, ADDED: (10 * saves, saves)})
        except BaseException:
            cluster.stop()
            raise
    cluster.stop()


@pytest.mark.parametrize("command", REBUILDS)
def test_folders_that_were_gathered_from_other_hosts(up, tmp_path, command):
    cluster = up("--spare-keys", 0, prefixes=PREFIXES, replicas=1)
    cluster.replicas[0].save(TOTALS)
    gathered = tmp_path / "gathered"
    for witness in cluster.witnesses:
        shutil.copytree(witness.data_dir, gathered / witness.data_dir.name)
    assert "still runs" in cluster.run(*command, "--folders", gathered, status=1).stderr
    cluster.stop()
    shutil.rmtree(gathered)
    gathered.mkdir()
    for witness in cluster.witnesses:
        shutil.move(witness.data_dir, gathered)
    before = cluster.file.read_text()
    assert "--folders" in cluster.run(*command, status=1).stderr
    assert cluster.file.read_text() == before
    for line in cluster.run(*command, "--folders", gathered).stdout.splitlines()[2:]:
        source, destination = line.strip().split(" to 127.0.0.1:")
        shutil.move(source, destination)
    again = Cluster(cluster.dir)
    try:
        again.await_totals(TOTALS)
    finally:
        again.stop()


@pytest.mark.parametrize("command", REBUILDS)
def test_a_witness_refuses_the_folder_of_a_command_that_was_undone(up, tmp_path, command):
    cluster = up(replicas=1)
    cluster.stop()
    other_host = shutil.copytree(cluster.dir, tmp_path / "other")
    for folder in other_host.glob("witness-?"):
        as_snapshot(folder)
    run(*command, "--cluster", other_host / "cluster.toml")
    cluster.run(*command)
    shutil.copy(cluster.file, other_host)
    witness = ("witness", "--id", 0, "--cluster", other_host / "cluster.toml")
    assert "to an earlier `reshard`" in run("check", *witness[3:], status=1).stderr
    assert "to an earlier `reshard`" in run(*witness, status=1).stderr


def test_damaged_folders_are_refused_and_nothing_is_changed(up):
    cluster = up(replicas=1)
    cluster.replicas[0].save({A: (1, 1)})
    cluster.stop()
    for witness in cluster.witnesses:
        (witness.data_dir / "checkpoint").write_bytes(b"damaged")
    before = sorted(cluster.dir.iterdir()), cluster.file.read_text()
    assert "may be lost" in run("reshard", "--cluster", cluster.file, "--shards", 2, status=1).stderr
    assert (sorted(cluster.dir.iterdir()), cluster.file.read_text()) == before


def stopped_with_totals(up):
    cluster = up("--spare-keys", 2, prefixes=PREFIXES, replicas=1)
    cluster.run("prefixes", "add", ADDED)
    cluster.replicas[0].save({**TOTALS, ADDED: (5, 1)})
    cluster.stop()
    return cluster


@pytest.mark.parametrize("command", REBUILDS)
def test_a_witness_may_have_a_file_system_of_its_own(up, resume, command):
    cluster = stopped_with_totals(up)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as other:
        moved = as_snapshot(Path(shutil.move(cluster.witnesses[1].data_dir, other)))
        cluster.file.write_text(cluster.file.read_text().replace('"witness-1"', f'"{moved}"'))
        cluster.run(*command)
        again = resume(cluster.dir)
        again.await_totals({**TOTALS, ADDED: (5, 1)})
        again.stop()
        assert again.witnesses[1].data_dir.is_relative_to(other)
        assert not [*cluster.dir.glob("*.rebuilding"), *Path(other).glob("*.rebuilding")]


@pytest.mark.parametrize("command", REBUILDS)
def test_what_a_killed_renumbering_left_beside_any_witness_is_removed(up, resume, tmp_path, command):
    """It was killed after it had written its prefixes, so the next command takes other names."""
    cluster, other = stopped_with_totals(up), tmp_path / "other-disk"
    other.mkdir()
    moved = as_snapshot(Path(shutil.move(cluster.witnesses[1].data_dir, other)))
    before = cluster.file.read_text().replace('"witness-1"', f'"{moved}"')
    cluster.file.write_text(before)
    cluster.run("prefixes", "renumber")
    cluster.file.write_text(before)
    for folder in [*cluster.dir.glob("witness-*-of-*"), *other.glob("witness-*-of-*")]:
        folder.rename(f"{folder}.rebuilding")
    for file in [*cluster.dir.glob("prefixes-*"), *cluster.dir.glob("*.before-renumber")]:
        shutil.copy(file, f"{file}.77.new")
    cluster.run(*command)
    assert not [*cluster.dir.glob("*.rebuil*"), *other.glob("*.rebuil*"), *cluster.dir.glob("*.new")]
    resume(cluster.dir).await_totals({**TOTALS, ADDED: (5, 1)})


def at_work(cluster, command):
    """Starts the command, and returns once it has begun to copy the folders."""
    process = subprocess.Popen([PROGRAM, *command, "--cluster", cluster.file])
    while not any(cluster.dir.glob("*.rebuilding")):
        assert process.poll() is None
    return process


@pytest.mark.parametrize("command", REBUILDS)
def test_other_commands_are_refused_while_one_runs_and_it_finishes(up, resume, command):
    cluster = stopped_with_totals(up)
    first = at_work(cluster, command)
    first.send_signal(signal.SIGSTOP)
    try:
        for other in REBUILDS:
            assert "another process is using" in cluster.run(*other, status=1).stderr
        assert "another process is using" in run("up", "--dir", cluster.dir, status=1).stderr
    finally:
        first.send_signal(signal.SIGCONT)
    assert first.wait(3 * PATIENCE_S) == 0
    resume(cluster.dir).await_totals({**TOTALS, ADDED: (5, 1)})


@pytest.mark.parametrize("command", REBUILDS)
def test_a_command_that_is_killed_loses_nothing_and_can_be_run_again(up, resume, command):
    cluster = stopped_with_totals(up)
    before = cluster.file.read_text()
    for delay in (0, 0.02, 0.08, 0.2, 0.4):
        process = subprocess.Popen([PROGRAM, *command, "--cluster", cluster.file])
        time.sleep(delay)
        process.kill()
        process.wait()
        # This is also the state after a kill just before the last step.
        cluster.file.write_text(before)
    (cluster.dir / "cluster.toml.rebuilt.1.new").write_text("version")
    cluster.run(*command)
    cluster.file.write_text(before)
    old = resume(cluster.dir)
    old.replicas[0].save({ADDED: (1, 1)})
    old.stop()
    cluster.run(*command)
    assert not any(cluster.dir.glob("*.rebuil*"))
    resume(cluster.dir).await_totals({**TOTALS, ADDED: (6, 2)})
