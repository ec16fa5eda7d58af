"""Output that cannot be written is never a success, and never turns a change that was made into a failure."""

import os
import subprocess

import pytest

from harness import PROGRAM, A, eventually, run

OUTPUT_LOST = 5


def status_of(sink, *arguments):
    """Both streams go to a full disk, to a pipe that nobody reads, or nowhere."""
    command = [PROGRAM, *map(str, arguments)]
    if sink != "pipe":
        return subprocess.run(["sh", "-c", f'exec "$@" >{sink} 2>{sink}', "sh", *command]).returncode
    reader, writer = os.pipe()
    os.close(reader)
    with os.fdopen(writer) as pipe:
        return subprocess.run(command, stdout=pipe, stderr=pipe).returncode


@pytest.mark.parametrize("sink", ["/dev/full", "&-", "pipe"])
def test_every_command_does_its_work_and_says_that_its_output_is_lost(up, tmp_path, sink):
    cluster = up(replicas=1)
    replica = cluster.replicas[0]

    def lose(*arguments, status=OUTPUT_LOST):
        assert status_of(sink, *arguments, "--cluster", cluster.file) == status, arguments

    eventually(lambda: status_of(sink, "status", "--cluster", cluster.file) == OUTPUT_LOST)
    eventually(lambda: replica.call("/v1/top")[0] == 200)
    for look in ("check", "certificate", "top", "alerts", "attacks", "bans", "limits", f"get {A}", "apply --dry-run"):
        lose(*look.split())
    assert status_of(sink, "--version") == status_of(sink, "--help") == OUTPUT_LOST
    hosts = "--hosts", "127.0.0.1,127.0.0.2,127.0.0.3"
    assert (
        status_of(sink, "init", "--dir", tmp_path / "new", "--prefixes", tmp_path / "prefixes", *hosts) == OUTPUT_LOST
    )
    assert (tmp_path / "new/cluster.toml").exists()

    before = cluster.file.read_text()
    lose("tokens", "add", "unseen", "--role", "read", status=1)
    assert cluster.file.read_text() == before
    cluster.run("tokens", "add", "seen", "--role", "read")
    lose("tokens", "remove", "seen")
    assert '"seen"' not in cluster.file.read_text()

    # A folder in the place of its note makes `apply` warn after the change.
    (cluster.dir / "cluster.toml.applied").mkdir()
    lose("apply")
    assert replica.get("/v1/status")["revision"] == 1
    (cluster.dir / "cluster.toml.applied").rmdir()
    lose("prefixes", "add", "203.0.113.0/24")
    replica.save({"203.0.113.0/24": (100, 1)})
    lose("backup", tmp_path / "backup")
    replica.save({"203.0.113.0/24": (100, 1)})
    lose("restore", tmp_path / "backup")
    cluster.await_totals({"203.0.113.0/24": (100, 1)})


def test_only_one_of_several_backups_gets_a_name(up, tmp_path):
    cluster = up(replicas=1)
    command = [PROGRAM, "backup", tmp_path / "backup", "--cluster", cluster.file]
    rivals = [subprocess.Popen(command) for _ in range(4)]
    assert sorted(rival.wait() for rival in rivals) == [0, 1, 1, 1]
    assert [file.name for file in tmp_path.glob("backup*")] == ["backup"]
    run("restore", tmp_path / "backup", "--cluster", cluster.file)
