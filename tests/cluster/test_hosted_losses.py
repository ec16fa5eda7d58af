"""Only a command that names a shard gives its saved counts up."""

import shutil
import signal
import time

import pytest
from hosted import HIGH, LOW, await_problem, await_ready, hosted, lose_folders, own_network, start  # noqa: F401
from test_backup import save


def test_excusing_replicas_in_one_shard_gives_nothing_up_in_another(hosted):  # noqa: F811
    site = hosted("--shards", 2)
    save(site, {LOW: (10, 1), HIGH: (1000, 1)})
    site.stop(signal.SIGKILL)
    sound, lost = site.witnesses[:3], site.witnesses[3:]
    for witness in lost:
        shutil.rmtree(witness.data_dir)
    start([*site.switches, *site.witnesses])
    await_problem(sound, "enough replicas")
    await_problem(lost, "All three")
    done = site.run("accept-loss", status=1)
    assert "Shard 0 goes on" in done.stdout and "accept-loss --shard 1" in done.stderr
    await_ready(sound)
    assert "nothing was changed" in site.run("accept-loss", status=1).stderr
    assert lost[0].call("/v1/excuse-replicas", "") == (200, {"accepted": False, "waits_for": "folders"})
    assert "no shard 2" in site.run("accept-loss", "--shard", 2, status=1).stderr
    time.sleep(3)
    await_problem(lost, "accept-loss --shard 1")
    assert "Shard 1 gives up all its totals" in site.run("accept-loss", "--shard", 1).stdout
    await_ready(lost)
    start(site.replicas)
    site.await_totals({LOW: (10, 1), HIGH: (0, 0)})


def test_the_rescue_of_one_shard_leaves_the_others_alone_however_often_it_runs(hosted, tmp_path):  # noqa: F811
    site = hosted("--shards", 2)
    save(site, {LOW: (10, 1), HIGH: (20, 1)})
    site.await_totals({HIGH: (20, 1)})
    lose_folders(site.witnesses[3:])
    site.run("backup", tmp_path / "rescue")
    save(site, {LOW: (1000, 1)})
    start(site.witnesses[3:])
    for _ in range(2):
        said = site.run("restore", tmp_path / "rescue").stdout
        site.await_totals({LOW: (1010, 2), HIGH: (20, 1)})
        assert "Only shard 1 went back" in said
    save(site, {HIGH: (1, 1)})
    site.run("restore", "--shard", 0, tmp_path / "rescue")
    site.await_totals({LOW: (10, 1), HIGH: (21, 2)})


def test_retiring_a_dead_replica_does_not_end_the_wait_for_its_updates(hosted):  # noqa: F811
    site = hosted()
    publisher, *others = site.replicas
    *hidden, third = site.witnesses
    save(site, {LOW: (10, 1)})
    for replica in others:
        replica.save({HIGH: (1, 1)})
        replica.pause()
    third.stop()
    save(site, {LOW: (1000, 1)})
    for node in (publisher, *hidden):
        node.stop()
    for witness in hidden:
        witness.data_dir.rename(witness.data_dir.with_suffix(".true"))
    site.run("ingress", "retire", 0, "--no-reload")
    site.push()
    start(site.witnesses)
    await_problem(site.witnesses, "Replica 0, like 2 more, has not said")
    for witness in hidden:
        lose_folders([witness])
        witness.data_dir.with_suffix(".true").rename(witness.data_dir)
    start(hidden)
    for replica in others:
        replica.send(signal.SIGCONT)
    site.await_totals({LOW: (1010, 2)}, others)


def test_a_restore_keeps_the_totals_of_each_history_that_a_replica_holds(hosted, tmp_path):  # noqa: F811
    site = hosted()
    absent = site.replicas[2]
    save(site, {LOW: (10, 1)})
    site.run("backup", tmp_path / "old")
    site.await_totals({LOW: (10, 1)})
    with site.cut_off(absent):
        site.run("restore", tmp_path / "old")
        save(site, {LOW: (1000, 1)})
        site.await_totals({LOW: (1010, 2)}, site.replicas[:2])
        lose_folders(site.witnesses)
    start(site.witnesses)
    assert "before-restore-1.backup" in site.run("restore", tmp_path / "old").stdout
    site.await_totals({LOW: (10, 1)})
    site.run("restore", site.dir / "before-restore-1.backup")
    site.await_totals({LOW: (1010, 2)})


def test_a_restore_stops_while_the_only_holder_of_the_totals_is_paused(hosted, tmp_path):  # noqa: F811
    site = hosted()
    holder, *others = site.replicas
    site.run("backup", tmp_path / "old")
    save(site, {LOW: (1000, 1)})
    lose_folders([*others, *site.witnesses])
    start(site.witnesses)
    holder.pause()
    assert "replica 0 may hold the only copy" in site.run("restore", tmp_path / "old", status=1).stderr
    holder.send(signal.SIGCONT)
    site.run("backup", tmp_path / "new")
    site.run("restore", tmp_path / "new")
    start(others)
    site.await_totals({LOW: (1000, 1)})


@pytest.mark.parametrize(
    ("options", "topics"),
    [
        (("--topics", 2), ["0 1"] * 3),
        (("--topics", 2, "--aggregators", "198.18.0.3"), ["0", "1", "0"]),
        (("--shards", 2), ["0", "1", "0"]),
    ],
    ids=["all topics", "sums of one segment", "a shard each"],
)
def test_replicas_that_list_their_topics_stand_in_for_lost_witnesses(hosted, tmp_path, options, topics):  # noqa: F811
    site = hosted(*options)
    totals = {LOW: (10, 1), HIGH: (20, 1)}
    save(site, totals)
    for replica, listed in zip(site.replicas, topics):
        replica.restart("--subscribe", *listed.split())
    lose_folders(site.witnesses)
    start(site.witnesses)
    await_problem(site.witnesses, "`tallycast backup`")
    assert "still holds totals" in site.run("accept-loss", "--shard", 0, status=1).stderr
    site.run("backup", tmp_path / "backup")
    site.run("restore", tmp_path / "backup")
    site.replicas[0].restart()
    site.await_totals(totals, site.replicas[:1])
