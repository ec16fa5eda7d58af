"""Folders of an earlier release, of another cluster, and with damage."""

import shutil
import subprocess

import pytest
from harness import PROGRAM, ROOT, V6, A, B, eventually, launch, run

# Release 0.2.0 wrote this folder with `up`, and was killed. Witness 2 died before the last count was saved.
OLD_CLUSTER = ROOT / "tests/fixtures/cluster-0.2.0"
OLD_TOTALS = {A: (1200, 12), B: (34, 4), V6: (2**63, 7), "203.0.113.0/24": (55, 5)}


@pytest.mark.parametrize("with_new_key", [False, True])
def test_a_cluster_of_0_2_0_keeps_every_saved_total(tmp_path, resume, with_new_key):
    folder = shutil.copytree(OLD_CLUSTER, tmp_path / "cluster")
    if with_new_key:
        (folder / "cluster.key").write_text("5a" * 32)
    cluster = resume(folder)
    cluster.await_totals(OLD_TOTALS)
    cluster.replicas[0].save({A: (1, 1)})
    cluster.stop()
    # A backup from before the upgrade is still this cluster's.
    shutil.rmtree(folder / "witness-0")
    shutil.copytree(OLD_CLUSTER / "witness-0", folder / "witness-0")
    resume(folder).await_totals({**OLD_TOTALS, A: (1201, 13)})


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


def test_three_damaged_checkpoints_serve_nothing_until_the_loss_is_accepted(up):
    cluster = up()
    assert "no witness is waiting" in cluster.run("accept-loss", status=1).stderr
    cluster.replicas[0].save({A: (10, 1)})
    for witness in cluster.witnesses:
        witness.restart()
    cluster.stop()
    for witness in cluster.witnesses:
        image = bytearray((witness.data_dir / "checkpoint").read_bytes())
        image[-1] ^= 1
        (witness.data_dir / "checkpoint").write_bytes(image)
    command = [PROGRAM, "up", "--dir", cluster.dir]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as again:
        try:
            assert any("accept-loss" in line for line in again.stderr)
            assert "saved updates may be lost" in cluster.run("status", status=1).stdout
            cluster.run("get", A, status=1)
            assert cluster.run("accept-loss").stdout.count("goes on") == 3
            assert again.stdout.readline() == "ready\n"
            eventually(cluster.run, "get", A, "--require-fresh")
        finally:
            again.terminate()
