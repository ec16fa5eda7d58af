"""Copies of the witnesses' folders count as lost until the operator says that they are the latest."""

import shutil
import signal

import pytest
from harness import A, eventually

FIRST, SECOND = {A: (10, 1)}, {A: (100, 1)}


def stop(cluster, number):
    for node in (*cluster.replicas, *cluster.witnesses):
        node.stop(number)


def start(cluster):
    for node in (*cluster.witnesses, *cluster.replicas):
        node.start()


def copy_all(cluster, place):
    for node in (*cluster.witnesses, *cluster.replicas):
        shutil.copytree(node.data_dir, place / node.data_dir.name)


def put_back(cluster, place):
    for node in (*cluster.witnesses, *cluster.replicas):
        shutil.rmtree(node.data_dir)
        shutil.copytree(place / node.data_dir.name, node.data_dir)


def await_refusal(cluster):
    def waits(witness):
        problems = " ".join(witness.get("/v1/status")["problems"])
        return "tallycast adopt" in problems and "saved updates may be lost" in problems

    for witness in cluster.witnesses:
        eventually(waits, witness)
    assert eventually(cluster.replicas[0].read, [A])[0] == 503
    assert "tallycast adopt" in " ".join(cluster.run("status", status=1).stdout.split())


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL])
def test_totals_do_not_go_back_though_every_folder_does(up, tmp_path, number):
    cluster = up(replicas=1)
    replica = cluster.replicas[0]
    eventually(replica.save, FIRST)
    stop(cluster, number)
    copy_all(cluster, tmp_path / "old")
    start(cluster)
    eventually(replica.save, SECOND)
    stop(cluster, number)
    copy_all(cluster, tmp_path / "latest")
    put_back(cluster, tmp_path / "old")
    start(cluster)
    await_refusal(cluster)

    stop(cluster, number)
    put_back(cluster, tmp_path / "latest")
    start(cluster)
    await_refusal(cluster)
    assert "for its own" in cluster.run("adopt").stdout
    cluster.await_totals({A: (110, 2)})
    eventually(replica.save, FIRST)
    assert "when the cluster was founded" in eventually(cluster.run, "status").stdout
    assert "nothing was changed" in cluster.run("adopt").stdout


def test_a_reshard_refuses_copies_that_stand_in_the_folders_place(up, tmp_path):
    cluster = up(replicas=1)
    eventually(cluster.replicas[0].save, FIRST)
    cluster.stop()
    copy_all(cluster, tmp_path / "old")
    put_back(cluster, tmp_path / "old")
    assert "is a copy" in cluster.run("reshard", "--shards", 2, status=1).stderr
