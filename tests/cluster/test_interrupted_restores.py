"""Restores that meet a fault, or each other."""

import signal
import subprocess
import time

import pytest
from harness import PATIENCE_S, PROGRAM, V6, A, B, eventually
from test_actors import HOST, HOST_V6, bans, outputs  # noqa: F401
from test_backup import assert_works_from, save
from test_keys import paused
from test_sums import await_local

FIRST = {A: (700, 7), B: (40, 1), V6: (1500, 1)}
DOUBLED = {prefix: (2 * size, 2 * packets) for prefix, (size, packets) in FIRST.items()}


def back_up_and_go_on(cluster, file):
    save(cluster, FIRST)
    cluster.run("backup", file)
    save(cluster, FIRST)
    cluster.await_totals(DOUBLED)
    return file


def start_restore(cluster, file):
    return subprocess.Popen([PROGRAM, "restore", file, "--cluster", cluster.file])


def test_a_restore_that_reached_only_one_shard_can_be_run_again(up, tmp_path):
    cluster = up("--shards", 2)
    backup = back_up_and_go_on(cluster, tmp_path / "backup")
    cluster.run("restore", backup)
    for witness in cluster.witnesses:
        witness.stop()
    # What a kill leaves: the second shard's witnesses were never told.
    for witness in cluster.witnesses[3:]:
        kept = (witness.data_dir / "before-restore-1").rename(tmp_path / "kept")
        witness.data_dir.rename(tmp_path / f"restored-{witness.id}")
        kept.rename(witness.data_dir)
    for witness in cluster.witnesses:
        witness.start()
    eventually(lambda: "saved updates may be lost" in " ".join(cluster.run("status", status=1).stdout.split()))
    cluster.run("restore", backup)
    assert_works_from(cluster, FIRST)


@pytest.mark.parametrize("witnesses", ["running", "stopped"])
def test_of_two_restores_at_once_none_claims_what_the_other_did(up, resume, tmp_path, witnesses):
    cluster = up("--shards", 2)
    totals = {back_up_and_go_on(cluster, tmp_path / "first"): FIRST, tmp_path / "second": DOUBLED}
    cluster.run("backup", tmp_path / "second")
    if witnesses == "stopped":
        cluster.stop()
    restores = {file: start_restore(cluster, file) for file in totals}
    done = [file for file, restore in restores.items() if restore.wait(3 * PATIENCE_S) == 0]
    # Both may stop half way, or the later one may have drawn no later generation.
    if len(done) != 1:
        done = [tmp_path / "first"]
        cluster.run("restore", *done)
    if witnesses == "stopped":
        cluster = resume(cluster.dir)
    assert_works_from(cluster, totals[done[0]])


def test_a_witness_that_cannot_write_the_backup_stops_the_restore_and_nothing_changes(up, tmp_path):
    cluster = up()
    backup = back_up_and_go_on(cluster, tmp_path / "backup")
    (cluster.witnesses[2].data_dir / "checkpoint.restored").mkdir()
    assert "Nothing was changed" in cluster.run("restore", backup, status=1).stderr
    for witness in cluster.witnesses:
        witness.restart()
    assert_works_from(cluster, DOUBLED)


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
@pytest.mark.parametrize("role", ["aggregator", "replica"])
def test_a_node_that_missed_a_restore_gives_takers_of_sums_no_later_total(up, tmp_path, role, fault):
    def watch_the_others():
        end = time.monotonic() + 1
        while time.monotonic() < end:
            for replica in set(cluster.replicas) - {absent}:
                status, body = replica.read([A])
                assert status == 503 or body["totals"][0]["bytes"] == FIRST[A][0]

    cluster = up("--aggregators", 1)
    backup = back_up_and_go_on(cluster, tmp_path / "backup")
    await_local(cluster.replicas[0], DOUBLED)
    absent = getattr(cluster, f"{role}s")[0]
    if fault == signal.SIGSTOP:
        absent.pause()
    else:
        absent.stop()
    assert f"No answer came from {role} 0" in cluster.run("restore", backup).stdout
    if fault == signal.SIGSTOP:
        absent.send(signal.SIGCONT)
        watch_the_others()
        # With no witness, replicas turn to each other's totals.
        with paused(cluster.witnesses):
            watch_the_others()
        absent.stop()
    absent.start()
    assert_works_from(cluster, FIRST)


def test_a_restore_undoes_none_of_the_orders_since_its_backup(up, tmp_path, outputs):  # noqa: F811
    cluster = up(rules=outputs.rules())
    kept = "192.0.2.9/32"
    for prefix in (HOST, kept):
        cluster.run("ban", prefix)
    cluster.run("backup", tmp_path / "backup")
    cluster.run("unban", HOST)
    cluster.run("ban", HOST_V6)
    eventually(lambda: len(outputs.told()) == 4 and len(outputs.speaker.commands()) == 4)
    cluster.run("restore", tmp_path / "backup")
    for replica in cluster.replicas:
        eventually(lambda: replica.get("/v1/bans")["fresh"] and set(bans(replica)) == {kept, HOST_V6})
    cluster.run("unban", kept)
    # The restore restarts the actors, and one that had not seen its unban script finish runs it again.
    eventually(lambda: [call for call in outputs.told()[4:] if call != "192.0.2.7 unban"] == ["192.0.2.9 unban"])
    eventually(lambda: ("withdraw", kept) in outputs.speaker.commands())
    assert not {("announce", HOST), ("withdraw", HOST_V6)} & set(outputs.speaker.commands()[4:])
