"""No command drops the counts that a replica cannot save yet."""

import tomllib

import pytest
from harness import V6, A, eventually
from hosted import Site, own_network  # noqa: F401
from test_retirement_slow import retire_with_its_router
from test_rules import exporting


def count_until_held(ingress, sample, prefix):
    """The first samples go into updates that are never answered. Returns how many were sent."""
    sent = 0

    def has_counted():
        return ingress.metric("traffic_matched_packets") == before + sent

    def is_held():
        nonlocal sent
        sample(prefix)
        sent += 1
        eventually(has_counted)
        return ingress.metric("held_keys")

    before = ingress.metric("traffic_matched_packets")
    eventually(is_held)
    return sent


def test_a_replica_with_fresh_answers_and_no_switch_is_not_retired(own_network, up):  # noqa: F811
    cluster = up("--aggregators", 1, "--switches", 1)
    ingress, *others = cluster.replicas
    with exporting(cluster, 1) as sample:
        tables = tomllib.loads(cluster.file.read_text())
        source, switch = (tables[role][0]["address"].partition(":")[2] for role in ("replica", "switch"))
        with Site.dropping(None, f"udp sport {source} udp dport {switch}"):
            sent = count_until_held(ingress, sample, A)
            retire_with_its_router(cluster)
            assert "cannot save yet" in cluster.run("apply", status=1).stderr
    cluster.run("apply")
    cluster.await_totals({A: (1500 * sent, sent)}, others)


@pytest.mark.parametrize("aggregators", [0, 1])
def test_a_restore_of_one_shard_keeps_all_that_waits_for_another(up, tmp_path, aggregators):
    cluster = up("--shards", 2, "--spare-keys", 0, "--aggregators", aggregators, replicas=2)
    with exporting(cluster, 1) as sample:
        cluster.run("backup", tmp_path / "backup")
        for witness in cluster.witnesses[3:]:
            witness.stop()
        sent = count_until_held(cluster.replicas[0], sample, V6)
        cluster.run("restore", tmp_path / "backup", "--shard", 0)
    for witness in cluster.witnesses[3:]:
        witness.start()
    cluster.await_totals({V6: (1500 * sent, sent)})


@pytest.mark.parametrize("aggregators", [0, 1])
def test_updates_from_before_a_restore_put_off_a_retirement_until_they_are_saved(up, tmp_path, aggregators):
    cluster = up("--shards", 2, "--spare-keys", 0, "--aggregators", aggregators, replicas=2)
    ingress, *others = cluster.replicas
    with exporting(cluster, 1) as sample:
        cluster.run("backup", tmp_path / "backup")
        for witness in cluster.witnesses[3:]:
            witness.stop()
        sample(V6)
        eventually(ingress.metric, "traffic_matched_packets")
        cluster.run("restore", tmp_path / "backup", "--shard", 0)
        retire_with_its_router(cluster)
        assert "cannot save yet" in cluster.run("apply", status=1).stderr
    for witness in cluster.witnesses[3:]:
        witness.start()
    cluster.await_totals({V6: (1500, 1)}, others)
    cluster.run("apply")
    eventually(ingress.gone)
    assert ingress.process.wait() == 0
