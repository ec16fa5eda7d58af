"""Folders of an earlier release, of another cluster, and with damage."""

import shutil
import subprocess

import pytest
from harness import as_snapshot, PROGRAM, ROOT, V6, A, B, eventually, launch, run

ADDED = ["203.0.113.0/28", "203.0.113.16/28", "203.0.113.32/28"]
# Each release wrote its folder with `up`, and was killed. In 0.2.0, witness 2 died before the last count was saved. The
# cluster of 0.3.0 has two shards and aggregators, B is retired, and one key is spare.
OLD_TOTALS = {
    "0.2.0": {A: (1200, 12), B: (34, 4), V6: (2**63, 7), "203.0.113.0/24": (55, 5)},
    "0.3.0": {A: (1201, 13), B: (34, 4), V6: (2**63, 7), ADDED[0]: (55, 5), ADDED[1]: (66, 6)},
}


@pytest.mark.parametrize("release", OLD_TOTALS)
@pytest.mark.parametrize("with_new_key", [False, True])
def test_a_cluster_of_an_earlier_release_keeps_every_saved_total(tmp_path, resume, release, with_new_key):
    original, totals = ROOT / f"tests/fixtures/cluster-{release}", OLD_TOTALS[release]
    folder = shutil.copytree(original, tmp_path / "cluster")
    if with_new_key:
        (folder / "cluster.key").write_text("5a" * 32)
    cluster = resume(folder)
    cluster.await_totals(totals)
    cluster.replicas[0].save({A: (1, 1)})
    cluster.stop()
    # A backup from before the upgrade is still this cluster's.
    shutil.rmtree(folder / "witness-0")
    shutil.copytree(original / "witness-0", folder / "witness-0")
    resume(folder).await_totals({**totals, A: (totals[A][0] + 1, totals[A][1] + 1)})


@pytest.mark.parametrize("command", [("check",), ("reshard", "--shards", 3), ("prefixes", "renumber", B)])
def test_a_cluster_of_0_3_0_can_be_rebuilt_before_its_first_start_and_takes_more_prefixes(tmp_path, resume, command):
    folder = shutil.copytree(ROOT / "tests/fixtures/cluster-0.3.0", tmp_path / "cluster")
    run(*command, "--cluster", folder / "cluster.toml")
    cluster = resume(folder)
    cluster.run("prefixes", "add", ADDED[2])
    cluster.replicas[0].save({ADDED[2]: (1, 1)})
    cluster.await_totals({**OLD_TOTALS["0.3.0"], ADDED[2]: (1, 1)})


def test_a_witness_exits_on_a_backup_that_a_restore_has_abandoned(up, resume, tmp_path):
    def add_and_save(prefix, packets):
        cluster = resume(tmp_path / "cluster")
        cluster.run("prefixes", "add", prefix)
        cluster.replicas[0].save({prefix: (packets, packets)})
        return cluster

    up().stop()
    shutil.copytree(tmp_path / "cluster", tmp_path / "backup-1")
    add_and_save(ADDED[0], 100).stop()
    (tmp_path / "cluster").rename(tmp_path / "backup-2")
    (tmp_path / "backup-1").rename(tmp_path / "cluster")
    for folder in (tmp_path / "cluster").glob("witness-?"):
        as_snapshot(folder)
    cluster = add_and_save(ADDED[1], 7)
    witness = cluster.witnesses[1]
    witness.stop()
    shutil.rmtree(witness.data_dir)
    as_snapshot(shutil.copytree(tmp_path / "backup-2/witness-1", witness.data_dir))
    witness.start()
    eventually(lambda: witness.gone() or witness.ready())
    assert witness.gone() and "before an earlier restore" in witness.log.read_text()
    cluster.replicas[1].save({ADDED[1]: (1, 1)})
    cluster.await_totals({ADDED[1]: (8, 8)})


def test_a_witness_exits_on_the_folder_of_another_cluster(up, tmp_path):
    (tmp_path / "other").mkdir()
    other = launch(tmp_path / "other", replicas=1)
    other.replicas[0].save({A: (666, 1)})
    other.stop()
    cluster = up()
    cluster.replicas[0].save({B: (10, 1)})
    witness = cluster.witnesses[0]
    witness.stop()
    shutil.rmtree(witness.data_dir)
    shutil.copytree(other.witnesses[0].data_dir, witness.data_dir)
    assert f"{witness.data_dir} belongs to another cluster" in run(*witness.argv[1:], status=1).stderr
    cluster.replicas[0].save({B: (10, 1)})
    cluster.await_totals({A: (0, 0), B: (20, 2)})


def test_a_variable_that_is_added_is_refused_before_any_witness_restarts_and_nothing_is_lost(up):
    cluster = up("--shards", 2, replicas=1)
    cluster.replicas[0].save({A: (10, 1), V6: (20, 2)})
    before = cluster.file.read_text()
    cluster.run("check")
    cluster.file.write_text(before + '[[variable]]\nname = "more"\nkeys = 1\n')
    for command in ("check", "reload"):
        assert "was written with other variables" in cluster.run(command, status=1).stderr
    for witness in cluster.witnesses:
        witness.stop()
    for witness in cluster.witnesses:
        assert "Put the earlier ones back" in run(*witness.argv[1:], status=1).stderr
    cluster.file.write_text(before)
    for witness in cluster.witnesses:
        witness.start()
    cluster.replicas[0].restart()
    cluster.await_totals({A: (10, 1), V6: (20, 2)})


def stop_and_damage_checkpoints(cluster):
    """A witness puts all its totals in a checkpoint when it starts."""
    for witness in cluster.witnesses:
        witness.restart()
    cluster.stop()
    for witness in cluster.witnesses:
        image = bytearray((witness.data_dir / "checkpoint").read_bytes())
        image[-1] ^= 1
        (witness.data_dir / "checkpoint").write_bytes(image)


def test_three_damaged_checkpoints_serve_nothing_until_the_loss_is_accepted(up):
    cluster = up()
    assert "no witness is waiting" in cluster.run("accept-loss", status=1).stderr
    cluster.replicas[0].save({A: (10, 1)})
    stop_and_damage_checkpoints(cluster)
    command = [PROGRAM, "up", "--dir", cluster.dir]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as again:
        try:
            assert any("accept-loss" in line for line in again.stderr)
            assert "saved updates may be lost" in cluster.run("status", status=1).stdout
            cluster.run("get", A, status=1)
            assert "witnesses go on" in cluster.run("accept-loss").stdout
            assert again.stdout.readline() == "ready\n"
            eventually(cluster.run, "get", A, "--require-fresh")
        finally:
            again.terminate()
