"""Founding, resharding and renumbering a cluster whose hosts share nothing."""

import shutil
import subprocess
import tomllib

import pytest
from harness import PATIENCE_S, PROGRAM, run
from hosted import HIGH, LOW, await_problem, await_ready, hosted, own_network, start  # noqa: F401
from test_backup import save

# ruff: noqa: F811

TOTALS = {LOW: (10, 1), HIGH: (20, 1)}


@pytest.mark.parametrize("order", ["in turn", "at once"])
def test_every_host_may_run_found(hosted, order):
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


def test_each_rebuild_keeps_the_totals(hosted):
    site = hosted()
    save(site, TOTALS)
    for command in ("reshard --shards 2", "prefixes renumber", "variables add errors --keys 8 --topics 2"):
        site.stop()
        site.rebuild(*command.split())
        start(site.nodes)
        site.await_totals(TOTALS)
        await_ready(site.nodes)


def test_no_assumption_lets_a_running_cluster_be_rebuilt(hosted, monkeypatch):
    site = hosted()
    monkeypatch.setenv("TALLYCAST_TOKEN", "the-token-of-another-cluster")
    command = ("reshard", "--shards", 2, "--assume-stopped")
    assert "still runs" in site.rebuild(*command, status=1).stderr
    for node in site.nodes:
        node.pause()
    assert "witness 0 may still run" in site.rebuild(*command, status=1).stderr


def test_the_replicas_expose_a_reshard_of_old_folders(hosted):
    site = hosted()
    save(site, TOTALS)
    site.stop()
    for witness in site.witnesses:
        shutil.copytree(witness.data_dir, witness.data_dir.with_suffix(".old"))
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
    assert site.replicas[0].read([HIGH])[0] == 503
    for replica in site.replicas:
        replica.stop()
    site.run("accept-loss", "--shard", 0, "--shard", 1)
    await_ready(site.witnesses)
    start(site.replicas)
    site.await_totals(TOTALS)


def test_a_replica_that_missed_two_reshards_stops_nobody(hosted):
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
