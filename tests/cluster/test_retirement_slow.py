"""Retiring an ingress while it cannot save."""

import shutil
import signal
import time

import pytest
from harness import PATIENCE_S, V6, eventually
from test_keys import paused, problems
from test_rules import exporting

LONGER_THAN_A_STOP_S = 23


def retire_with_its_router(cluster):
    cluster.file.write_text(cluster.file.read_text().partition("[[exporter]]")[0])
    cluster.run("ingress", "retire", 0, "--no-reload")


@pytest.mark.parametrize("end", ["the witnesses return", "it is stopped"])
def test_a_retired_replica_keeps_its_counts_while_a_shard_is_down(up, end):
    cluster = up("--shards", 2, "--spare-keys", 0)
    ingress, *others = cluster.replicas
    with exporting(cluster, 10) as sample, paused(cluster.witnesses[4:]):
        eventually(lambda: ingress.publish({V6: (0, 0)})[0] == 503)
        sample(V6)
        eventually(ingress.metric, "held_keys")
        retire_with_its_router(cluster)
        assert "cannot save yet" in cluster.run("apply", status=1).stderr
        ingress.send(signal.SIGHUP)
        eventually(lambda: "is stopping" in problems(ingress))
        if end == "it is stopped":
            ingress.send(signal.SIGTERM)
            assert ingress.process.wait(PATIENCE_S) == 1
            return
        time.sleep(LONGER_THAN_A_STOP_S)
        eventually(ingress.refuses)
    assert ingress.process.wait(PATIENCE_S) == 0
    cluster.await_totals({V6: (15_000, 10)}, others)


@pytest.mark.parametrize("aggregators", [0, 1])
def test_a_restore_ends_the_wait_of_a_retired_replica(up, tmp_path, aggregators):
    cluster = up("--shards", 2, "--spare-keys", 0, "--aggregators", aggregators)
    ingress, lost = cluster.replicas[0], cluster.witnesses[3:]
    cluster.run("backup", tmp_path / "backup")
    with exporting(cluster, 10) as sample:
        for witness in lost:
            witness.stop()
            shutil.rmtree(witness.data_dir)
        eventually(lambda: sample(V6) or ingress.metric("held_keys"))
    retire_with_its_router(cluster)
    ingress.send(signal.SIGHUP)
    eventually(lambda: "is stopping" in problems(ingress))
    for witness in lost:
        witness.start()
    cluster.run("restore", tmp_path / "backup")
    assert ingress.process.wait(PATIENCE_S) == 1
