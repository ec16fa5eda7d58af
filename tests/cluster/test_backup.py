"""`tallycast backup` and `tallycast restore`."""

import os
import random
import secrets
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest
from harness import PATIENCE_S, PROGRAM, ROOT, V6, A, B, eventually, is_sanitized, launch, need, run
from test_actors import outputs  # noqa: F401
from test_inputs import own_network  # noqa: F401

FIRST = {A: (2**63 + 1, 7), B: (0, 0), V6: (1500, 1)}
LATER = {B: (40, 1)}


def save(cluster, counts):
    eventually(lambda: cluster.replicas[0].publish(counts)[0] != 503)


def assert_works_from(cluster, totals):
    cluster.await_totals(totals)
    save(cluster, {V6: (1, 1)})
    cluster.await_totals({**totals, V6: (totals[V6][0] + 1, totals[V6][1] + 1)})
    eventually(lambda: cluster.run("status"))


def lose_folders(cluster):
    for witness in cluster.witnesses:
        witness.stop()
    for witness in cluster.witnesses:
        shutil.rmtree(witness.data_dir)
        witness.start()


@pytest.fixture
def backup(tmp_path):
    return tmp_path / "backup"


def test_a_backup_needs_no_ingress_and_a_restore_brings_back_totals_prefixes_and_nothing_later(up, backup):
    cluster = up("--shards", 2, "--aggregators", 1)
    early, late = "203.0.113.0/25", "203.0.113.128/25"
    cluster.run("prefixes", "add", early)
    save(cluster, {**FIRST, early: (9, 9)})
    cluster.replicas[2].stop()
    cluster.witnesses[0].stop()
    assert "s ago" in cluster.run("backup", backup).stdout
    assert "exists already" in cluster.run("backup", backup, status=1).stderr
    for node in (cluster.replicas[2], cluster.witnesses[0]):
        node.start()
        eventually(node.ready)
    cluster.run("prefixes", "add", late)
    save(cluster, {**LATER, late: (5, 5)})
    before = cluster.witnesses[1].get("/v1/status")["history"]

    cluster.replicas[2].pause()
    assert "No answer came from replica 2" in cluster.run("restore", backup).stdout
    cluster.replicas[2].restart()
    assert_works_from(cluster, {**FIRST, early: (9, 9)})
    assert all(replica.read([late])[0] == 404 for replica in cluster.replicas)
    after = cluster.witnesses[1].get("/v1/status")["history"]
    assert after["origin"] == "restored" and after["generation"] > before["generation"]
    assert all((witness.data_dir / "before-restore-1/checkpoint").exists() for witness in cluster.witnesses)


@pytest.mark.parametrize("holder", ["updates", "sums"])
def test_with_all_folders_lost_any_running_holder_gives_the_totals(up, backup, holder):
    cluster = up("--aggregators", 0 if holder == "updates" else 1)
    added = "203.0.113.0/24"
    cluster.run("prefixes", "add", added)
    totals = {**FIRST, added: (9, 9)}
    save(cluster, totals)
    for replica in cluster.replicas:
        eventually(lambda: replica.read([added], source="local")[1]["totals"][0]["bytes"] == 9)
    others = [*cluster.aggregators, *cluster.replicas[1:]]
    for node in others:
        node.stop()
    lose_folders(cluster)
    assert "replica 0" in cluster.run("backup", backup).stdout
    cluster.run("restore", backup)
    for node in others:
        node.start()
    assert_works_from(cluster, totals)


def test_hundreds_of_streams_come_back_from_a_taker_of_sums_though_a_witness_stalls(up, backup):
    cluster = up("--aggregators", 1, replicas=8)
    lives = 3 if is_sanitized() else 25
    for _ in range(lives - 1):
        for replica in cluster.replicas:
            eventually(lambda: replica.publish({V6: (1, 1)})[0] != 503)
        for replica in cluster.replicas:
            replica.stop()
            replica.start()
    totals = {V6: (8 * (lives - 1),) * 2}
    cluster.await_totals(totals)
    holder = cluster.replicas[0]
    eventually(lambda: holder.read([V6], source="local")[1]["totals"][0]["packets"] == totals[V6][1])
    for replica in cluster.replicas[1:]:
        replica.stop()
    lose_folders(cluster)
    for witness in cluster.witnesses:
        eventually(lambda: "such as replica 0" in " ".join(witness.get("/v1/status")["problems"]))
    assert "still holds totals" in cluster.run("accept-loss", status=1).stderr
    cluster.run("backup", backup)

    stalled = cluster.witnesses[1]
    restore = subprocess.Popen([PROGRAM, "restore", backup, "--cluster", cluster.file])
    while not any(stalled.data_dir.glob("checkpoint*")) and restore.poll() is None:
        time.sleep(0.0005)
    stalled.pause()
    time.sleep(2.5)
    stalled.send(signal.SIGCONT)
    if restore.wait(3 * PATIENCE_S) != 0:
        cluster.run("restore", backup)
    for replica in cluster.replicas[1:]:
        replica.start()
    assert_works_from(cluster, totals)


def test_an_old_backup_does_not_end_the_only_copy_of_later_totals(up, backup):
    cluster = up()
    save(cluster, FIRST)
    cluster.run("backup", backup)
    save(cluster, LATER)
    cluster.await_totals(LATER)
    lose_folders(cluster)
    assert "before-restore-1.backup" in cluster.run("restore", backup).stdout
    cluster.await_totals(FIRST)
    cluster.run("restore", cluster.dir / "before-restore-1.backup")
    assert_works_from(cluster, {**FIRST, **LATER})


def test_a_restore_that_is_killed_with_a_witness_can_be_run_again(up, backup):
    cluster = up()
    save(cluster, FIRST)
    cluster.run("backup", backup)
    save(cluster, LATER)
    for turn in range(int(os.environ.get("TALLYCAST_KILLS", 4))):
        witness = cluster.witnesses[turn % 3]
        eventually(lambda: all(one.get("/v1/status") for one in cluster.witnesses))
        changed = witness.data_dir.stat().st_mtime_ns
        restore = subprocess.Popen([PROGRAM, "restore", backup, "--cluster", cluster.file])
        while witness.data_dir.stat().st_mtime_ns == changed and restore.poll() is None:
            time.sleep(0.0005)
        time.sleep(0.002 * (turn * 7 % 13) ** 2)
        restore.kill()
        witness.stop()
        restore.wait()
        witness.start()
    cluster.run("restore", backup)
    assert_works_from(cluster, FIRST)


def test_the_rename_is_the_whole_restore_of_a_folder(up, resume, backup):
    cluster = up()
    save(cluster, FIRST)
    cluster.run("backup", backup)
    save(cluster, LATER)
    cluster.stop()
    assert "Now start witness 0" in cluster.run("restore", backup).stdout
    for witness in cluster.witnesses:
        for file in witness.data_dir.glob("before-restore-1/l*"):
            shutil.copy(file, witness.data_dir)
    assert_works_from(resume(cluster.dir), FIRST)


def test_copies_of_the_folders_are_restored_whether_archived_or_not(up, backup):
    cluster = up()
    save(cluster, FIRST)
    backup.mkdir()
    for witness in cluster.witnesses:
        witness.stop()
        if witness.id == 1:
            shutil.copytree(witness.data_dir, backup / witness.data_dir.name)
        else:
            shutil.make_archive(backup / f"witness@{witness.id}", "tar", witness.data_dir.parent, witness.data_dir.name)
        witness.start()
        eventually(witness.ready)
    save(cluster, LATER)
    cluster.run("restore", backup)
    assert_works_from(cluster, FIRST)
    (backup / "witness@2.tar").write_bytes(b"")
    assert "witness@2.tar" in cluster.run("restore", backup, status=1).stderr


def test_a_bad_backup_changes_nothing(up, backup, tmp_path):
    cluster = up()
    cluster.run("backup", backup)
    save(cluster, FIRST)
    whole = backup.read_bytes()
    for contents, cause in [
        (b"", "is not a file that"),
        (whole[:20], "cut short"),
        (whole[:-1], "cut short"),
        (whole[:30] + bytes([whole[30] ^ 1]) + whole[31:], "damaged"),
        (whole[:16] + b"\3" + whole[17:], "version 3"),
    ]:
        backup.write_bytes(contents)
        assert cause in cluster.run("restore", backup, status=1).stderr
    backup.unlink()
    assert "No such file" in cluster.run("restore", backup, status=1).stderr

    (tmp_path / "other").mkdir()
    other = launch(tmp_path / "other", replicas=1)
    try:
        other.run("backup", backup)
    finally:
        other.stop()
    assert "another cluster" in cluster.run("restore", backup, status=1).stderr
    assert "no node can give" in other.run("backup", tmp_path / "none", status=1).stderr
    assert not (tmp_path / "none").exists()
    assert_works_from(cluster, FIRST)


def test_an_order_is_in_a_backup_and_outlives_a_reshard(up, resume, backup, outputs):  # noqa: F811
    cluster = up(rules=outputs.rules())
    cluster.run("ban", "192.0.2.1")
    cluster.stop()
    cluster.run("reshard", "--shards", 2)
    for replica in cluster.replicas:
        shutil.rmtree(replica.data_dir)
    cluster = resume(cluster.dir)
    eventually(lambda: "192.0.2.1" in cluster.run("bans").stdout)
    cluster.run("backup", backup)
    cluster.stop()
    for node in (*cluster.witnesses, *cluster.replicas):
        shutil.rmtree(node.data_dir)
    cluster.run("restore", backup)
    cluster = resume(cluster.dir)
    eventually(lambda: "192.0.2.1" in cluster.run("bans").stdout)


def test_a_librarys_cluster_is_backed_up_and_restored_with_no_replica_running(tmp_path, backup):
    file = tmp_path / "cluster.toml"
    host = f"127.{random.randint(1, 250)}.{random.randint(0, 250)}.1"
    file.write_text((ROOT / "examples/cluster.toml").read_text().replace("127.0.0.1", host))
    (tmp_path / "cluster.key").write_text(secrets.token_hex(32))
    nodes = [("switch", 0), ("witness", 0), ("witness", 1), ("witness", 2)]
    running = [subprocess.Popen([PROGRAM, role, "--cluster", file, "--id", str(id)]) for role, id in nodes]
    try:
        for command, total in ((["found"], 1), (["backup", backup], 2), (["restore", backup], 2)):
            run(*command, "--cluster", file)
            said = subprocess.check_output([Path(PROGRAM).parent / "examples/minimal", file], timeout=PATIENCE_S)
            assert f"greetings: {total}" in said.decode()
    finally:
        for process in running:
            process.terminate()
        assert [process.wait(PATIENCE_S) for process in running] == [0] * len(nodes)


def test_a_holder_whose_prefixes_are_older_than_its_totals_refuses(own_network, up, backup):  # noqa: F811
    cluster = up(replicas=2)
    writer, holder = cluster.replicas
    cell_replies = f"udp dport {holder.url.rpartition(':')[2]} @th,232,8 33"
    table = f"table ip stale {{ chain in {{ type filter hook input priority 0; {cell_replies} drop; }}; }}"
    subprocess.run([need("nft"), table], check=True)
    try:
        added = "203.0.113.0/24"
        cluster.run("prefixes", "add", added)
        save(cluster, {added: (9, 9)})
        save(cluster, LATER)
        cluster.await_totals(LATER)
        for node in (writer, *cluster.witnesses):
            node.stop()
    finally:
        subprocess.run(["nft", "delete table ip stale"], check=True)
    assert "a prefix that it has not heard of" in cluster.run("backup", backup, status=1).stderr
