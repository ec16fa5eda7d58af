"""Bans stay right through a resharding, a renumbering, an upgrade and a restore."""

import shutil

import pytest
from harness import eventually
from test_actors import HOST, HOST_V6, bans, outputs  # noqa: F401
from test_keys import LAST, NEW, old_cluster
from test_orders import order, unban_without


def suspended(replica):
    return {ban["prefix"]: ban["cause"] for ban in replica.get("/v1/bans")["suspended"]}


def lose_actors_folders(cluster):
    for replica in cluster.replicas:
        shutil.rmtree(replica.data_dir)


@pytest.mark.parametrize("command", [("reshard", "--shards", 2), ("prefixes", "renumber")])
def test_new_folders_have_the_bans_in_force(up, resume, outputs, command):  # noqa: F811
    cluster = up(replicas=1, rules=outputs.rules())
    cluster.run("ban", HOST)
    cluster.stop()
    lose_actors_folders(cluster)
    cluster.run(*command)
    assert list(eventually(bans, resume(cluster.dir).replicas[0])) == [HOST]


@pytest.mark.parametrize("folders", ["kept", "lost"])
def test_a_backup_of_an_earlier_release_brings_no_lifted_ban_back(resume, tmp_path, outputs, folders):  # noqa: F811
    folder = old_cluster("bans-0.6.1", tmp_path)
    backup = shutil.copytree(folder, tmp_path / "backup")
    (folder / "rules.toml").write_text(outputs.rules())
    cluster = resume(folder)
    cluster.run("unban", HOST)
    cluster.stop()
    if folders == "lost":
        lose_actors_folders(cluster)
    cluster.run("restore", backup)
    actor = resume(folder).replicas[0]
    expected = ([], {HOST: "restore", HOST_V6: "restore"}) if folders == "lost" else ([HOST_V6], {})
    eventually(lambda: (list(bans(actor)), suspended(actor)) == expected)


def test_a_ban_outlasts_the_wait_for_the_file_that_names_its_prefix(resume, tmp_path, outputs):  # noqa: F811
    folder = old_cluster(LAST, tmp_path)
    backup = shutil.copytree(folder, tmp_path / "backup")
    (folder / "rules.toml").write_text(outputs.rules())
    cluster = resume(folder)
    cluster.run("ban", NEW[0])
    cluster.stop()
    cluster.run("restore", backup)
    (folder / "prefix-changes.txt").unlink()
    cluster = resume(folder)
    # The actors are in step once they have taken an order.
    cluster.run("ban", HOST)
    assert suspended(cluster.replicas[0]) == {NEW[0]: "rules"}
    shutil.copy(backup / "prefix-changes.txt", folder)
    cluster.replicas[1].restart()
    eventually(lambda: set(bans(cluster.replicas[0])) == {HOST, NEW[0]})


@pytest.mark.parametrize("survivor", ["was away", "was at work"])
def test_a_lone_actor_keeps_restored_bans_only_if_it_missed_nothing(up, tmp_path, outputs, survivor):  # noqa: F811
    cluster = up(replicas=4, rules=outputs.rules("actors = [0, 1]"))
    first, second = cluster.replicas[:2]
    for prefix in (HOST, HOST_V6):
        eventually(lambda: order(first, "ban", prefix, request="before"))
    cluster.run("backup", tmp_path / "backup")
    first.stop()
    eventually(lambda: unban_without(["replica 0"], second, HOST, request="after"))
    if survivor == "was away":
        second.stop()
        shutil.rmtree(second.data_dir)
    cluster.run("restore", tmp_path / "backup")
    if survivor == "was away":
        outputs.speaker.restart()
        first.start()
        eventually(lambda: list(suspended(first)) == [HOST, HOST_V6])
        assert outputs.speaker.commands() == []
        unban_without(["replica 1"], first, HOST)
        cluster.run("ban", "--suspended")
    other = cluster.replicas[2]
    eventually(lambda: other.get("/v1/bans")["fresh"] and bans(other) == {HOST_V6: (True, True)})
