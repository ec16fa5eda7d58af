"""Founding, resharding and renumbering a cluster whose hosts share nothing."""

import re
import shutil
import subprocess
import tomllib

import pytest
from harness import as_snapshot, PATIENCE_S, PROGRAM, eventually, run
from hosted import HIGH, LOW, address, await_problem, await_ready, hosted, own_network, start  # noqa: F401
from test_backup import save

TOTALS = {LOW: (10, 1), HIGH: (20, 1)}


@pytest.mark.parametrize("order", ["in turn", "at once"])
def test_every_host_may_run_found(hosted, order):  # noqa: F811
    site = hosted(founded=False)
    start(site.nodes)
    files = [site.home(host) / "cluster.toml" for host in (2, 1, 3)]
    if order == "in turn":
        for file in files:
            run("found", "--cluster", file)
    else:
        commands = [subprocess.Popen([PROGRAM, "found", "--cluster", file]) for file in files]
        assert [command.wait(3 * PATIENCE_S) for command in commands] == [0, 0, 0]
    assert len({tomllib.loads(file.read_text())["identity"] for file in files}) == 1
    await_ready(site.nodes)


def test_each_rebuild_keeps_the_totals(hosted):  # noqa: F811
    site = hosted()
    save(site, TOTALS)
    for command in ("reshard --shards 2", "prefixes renumber", "variables add errors --keys 8 --topics 2"):
        site.stop()
        site.rebuild(*command.split())
        start(site.nodes)
        site.await_totals(TOTALS)
        await_ready(site.nodes)


def test_no_assumption_lets_a_running_cluster_be_rebuilt(hosted, monkeypatch):  # noqa: F811
    site = hosted()
    monkeypatch.setenv("TALLYCAST_TOKEN", "the-token-of-another-cluster")
    command = ("reshard", "--shards", 2, "--assume-stopped")
    assert "still runs" in site.rebuild(*command, status=1).stderr
    for node in site.nodes:
        node.pause()
    assert "witness 0 may still run" in site.rebuild(*command, status=1).stderr


def test_the_replicas_expose_a_reshard_of_old_folders(hosted):  # noqa: F811
    site = hosted()
    save(site, TOTALS)
    site.stop()
    for witness in site.witnesses:
        as_snapshot(shutil.copytree(witness.data_dir, witness.data_dir.with_suffix(".old")))
    start(site.nodes)
    save(site, {HIGH: (1000, 1)})
    site.stop()
    for witness in site.witnesses:
        shutil.rmtree(witness.data_dir)
        witness.data_dir.with_suffix(".old").rename(witness.data_dir)

    # Where the command can read a replica's folder, it refuses at once.
    shutil.copytree(site.replicas[0].data_dir, site.dir / "data/replica-0")
    assert "folders are old" in site.rebuild("reshard", "--shards", 2, status=1).stderr
    shutil.rmtree(site.dir / "data")

    site.rebuild("reshard", "--shards", 2)
    site.rebuild("prefixes", "renumber", "--not-started")
    start(site.nodes)
    await_problem(site.witnesses, "was given old folders")
    assert eventually(site.replicas[0].read, [HIGH])[0] == 503
    for replica in site.replicas:
        replica.stop()
    site.run("accept-loss", "--shard", 0)
    await_ready(site.witnesses[:3])
    start(site.replicas)
    for replica in site.replicas:
        eventually(replica.save, {LOW: (0, 0)})
    site.stop()
    start(site.nodes)
    await_problem(site.witnesses[3:], "was given old folders")
    # Witnesses that start together need the replicas' word.
    await_ready(site.witnesses[:3])
    for replica in site.replicas:
        replica.stop()
    site.run("accept-loss", "--shard", 1)
    await_ready(site.witnesses)
    start(site.replicas)
    site.await_totals(TOTALS)


def test_a_replica_that_missed_two_reshards_stops_nobody(hosted):  # noqa: F811
    site = hosted(hosts=4)
    site.replicas[3].save(TOTALS)
    site.hosts.remove(4)
    for shards in (2, 1):
        site.stop()
        site.rebuild("reshard", "--shards", shards)
        start(site.nodes[:-1])
        await_ready(site.nodes[:-1])
    site.replicas[3].start()
    await_ready(site.nodes)
    save(site, {LOW: (1, 1)})
    site.await_totals({**TOTALS, LOW: (11, 2)})


def test_folders_that_have_one_name_on_every_host_can_be_restored_and_resharded(hosted, tmp_path):  # noqa: F811
    site = hosted(founded=False)
    site.file.write_text(re.sub(r"data/witness-\d", "data/witness", site.file.read_text()))
    site.push()
    site.list_nodes()
    site.found()
    save(site, TOTALS)
    site.stop()
    for witness in site.witnesses:
        shutil.make_archive(tmp_path / f"archives/witness@{witness.id}", "tar", witness.data_dir.parent, "witness")
        shutil.rmtree(witness.data_dir)
    start(site.nodes)
    site.run("restore", tmp_path / "archives")
    site.await_totals(TOTALS)
    site.stop()

    gathered = tmp_path / "gathered"
    shutil.copytree(site.witnesses[0].data_dir, gathered / "witness")
    reshard = ("reshard", "--shards", 2, "--folders", gathered)
    for command in (("restore", gathered), reshard):
        assert "under its host's address" in site.run(*command, status=1).stderr
    for witness in site.witnesses:
        shutil.copytree(witness.data_dir, gathered / address(witness.id + 1) / "witness")
    assert "totals of 2 keys" in site.run(*reshard).stdout


def test_check_refuses_no_rule_for_a_prefix_that_a_stopped_cluster_may_have_added(hosted):  # noqa: F811
    site = hosted()
    with (site.dir / "rules.toml").open("a") as rules:
        rules.write('\n[[group]]\nname = "customer"\nprefixes = ["10.9.0.0/24"]\npps = 5000\n')
    assert "holds no tracked prefix" in site.run("check", status=1).stderr
    site.run("prefixes", "add", "10.9.0.0/24")
    site.stop()
    assert "no node says which prefixes" in site.run("check").stderr
