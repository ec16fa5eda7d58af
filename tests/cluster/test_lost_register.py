"""Changes of the register that are on none of the witnesses' disks."""

import shutil
import signal

import pytest
from harness import as_snapshot, A, B, eventually
from test_sums import await_local

LOST, NEXT = "203.0.113.0/25", "203.0.113.128/25"


def start(nodes):
    for node in nodes:
        node.start()


def await_ready(nodes):
    for node in nodes:
        eventually(node.ready)


def copy_folders(cluster):
    for witness in cluster.witnesses:
        witness.pause()
        as_snapshot(shutil.copytree(witness.data_dir, witness.data_dir.with_suffix(".old")))
        witness.send(signal.SIGCONT)


def swap_folders(cluster, away, back):
    for witness in cluster.witnesses:
        witness.stop()
        witness.data_dir.rename(witness.data_dir.with_suffix(away))
        witness.data_dir.with_suffix(back).rename(witness.data_dir)


def await_refusal(cluster):
    eventually(lambda: "The last changes of prefixes" in " ".join(cluster.run("status", status=1).stdout.split()))
    assert not any(witness.ready() for witness in cluster.witnesses)


def add_and_count(cluster, replicas=None):
    cluster.run("prefixes", "add", LOST)
    eventually(lambda: cluster.replicas[0].publish({LOST: (9, 9)})[0] != 503)
    cluster.await_totals({LOST: (9, 9)}, replicas)


def lose_two_folders(cluster):
    for witness in cluster.witnesses[:2]:
        witness.stop()
        shutil.rmtree(witness.data_dir)
    start(cluster.witnesses)


def lose_the_prefix(up, holder_knows_it=False):
    """Only one replica runs on, and it has the total. Either it has restarted since the prefix was added, and so cannot
    vouch for the register, or it slept through that and has the total from its peers."""
    cluster = up("--aggregators", 1)
    *others, holder = cluster.replicas
    cluster.witnesses[2].stop()
    if not holder_knows_it:
        holder.pause()
    add_and_count(cluster, others)
    if holder_knows_it:
        await_local(holder, {LOST: (9, 9)})
        holder.stop(signal.SIGTERM)
        holder.start()
        await_local(holder, {LOST: (9, 9)})
    else:
        others[0].save({B: (1, 1)})
        await_local(others[0], {LOST: (9, 9), B: (1, 1)})
        for witness in cluster.witnesses[:2]:
            witness.pause()
        holder.send(signal.SIGCONT)
        await_local(holder, {B: (1, 1)})
    for replica in others:
        replica.stop()
    lose_two_folders(cluster)
    start(others)
    await_refusal(cluster)
    return cluster


def accept_loss(cluster):
    cluster.run("accept-loss")
    await_ready(cluster.witnesses)
    for node in (*cluster.aggregators, *cluster.replicas):
        node.restart()


def check_prefix_is_back(cluster):
    await_ready(cluster.nodes)
    for replica in cluster.replicas:
        replica.restart()
    await_ready(cluster.nodes)
    cluster.run("prefixes", "add", NEXT)
    cluster.await_totals({LOST: (9, 9), NEXT: (0, 0)})


def test_running_replicas_give_back_the_prefix_that_two_lost_folders_had(up):
    cluster = up()
    cluster.witnesses[2].stop()
    add_and_count(cluster)
    lose_two_folders(cluster)
    check_prefix_is_back(cluster)


@pytest.mark.parametrize("way_out", ["restore", "accept-loss", "accept-loss and reshard"])
def test_a_key_that_two_lost_folders_had_given_out_does_not_pass_on_its_total(up, resume, tmp_path, way_out):
    cluster = lose_the_prefix(up, holder_knows_it=way_out == "restore")

    if way_out == "restore":
        cluster.run("backup", tmp_path / "backup")
        cluster.run("restore", tmp_path / "backup")
    else:
        accept_loss(cluster)
    if "reshard" in way_out:
        cluster.stop()
        cluster.run("reshard", "--shards", 2)
        cluster = resume(cluster.dir)
    await_ready(cluster.nodes)
    cluster.run("prefixes", "add", NEXT)
    eventually(lambda: cluster.replicas[0].publish({NEXT: (1, 1)})[0] != 503)
    cluster.await_totals({NEXT: (1, 1), **({LOST: (9, 9)} if way_out == "restore" else {})})


def test_the_total_of_a_prefix_that_was_given_up_stops_no_backup(up, tmp_path):
    cluster = lose_the_prefix(up)
    accept_loss(cluster)
    await_ready(cluster.nodes)
    eventually(lambda: cluster.replicas[0].publish({A: (5, 5)})[0] != 503)
    for replica in cluster.replicas:
        await_local(replica, {A: (5, 5)})
    for witness in cluster.witnesses:
        witness.stop()
        shutil.rmtree(witness.data_dir)
    start(cluster.witnesses)
    assert "belong to no prefix" in cluster.run("backup", tmp_path / "backup").stdout
    cluster.run("restore", tmp_path / "backup")
    await_ready(cluster.nodes)
    cluster.run("prefixes", "add", NEXT)
    cluster.await_totals({A: (5, 5), NEXT: (0, 0)})


def test_three_folders_that_lack_only_a_prefix_are_refused_after_a_power_cut(up):
    cluster = up()
    copy_folders(cluster)
    cluster.run("prefixes", "add", LOST)
    swap_folders(cluster, ".true", ".old")
    for replica in cluster.replicas:
        replica.stop()
    start([*cluster.witnesses, *cluster.replicas])
    await_refusal(cluster)
    swap_folders(cluster, ".old", ".true")
    start(cluster.witnesses)
    await_ready(cluster.nodes)
    cluster.await_totals({LOST: (0, 0)})


def test_three_old_folders_under_running_replicas_get_the_totals_back_with_their_prefix(up):
    cluster = up()
    copy_folders(cluster)
    add_and_count(cluster)
    swap_folders(cluster, ".true", ".old")
    start(cluster.witnesses)
    check_prefix_is_back(cluster)
