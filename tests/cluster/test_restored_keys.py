"""An ingress misses a restore, after which its keys for some prefixes pass to others."""

import signal
import subprocess

import pytest
from harness import A, eventually, need
from test_actors import bans, outputs  # noqa: F401
from test_inputs import own_network  # noqa: F401
from test_keys import NEW, paused, problems
from test_rules import exporting, flagged, rules

KEPT, MOVED, *IDLE = NEW[:4]
# It lies inside A.
LOST = "192.0.2.128/25"
# With two shards, the first has the key of KEPT, and MOVED has one in the second.
SHAPES = [("--spare-keys", 5), ("--spare-keys", 5, "--shards", 2, "--aggregators", 1)]


class Flood:
    """Each call sends a burst of samples for all three prefixes that the ingress has added."""

    def __init__(self, sample):
        self.sample, self.samples = sample, 0

    def __call__(self, condition):
        for prefix in [KEPT, MOVED, LOST] * 10:
            self.sample(prefix)
        self.samples += 10
        return condition()


def restore_after(cluster, backup, leave):
    cluster.run("prefixes", "add", KEPT)
    cluster.run("backup", backup)
    cluster.run("prefixes", "add", LOST, MOVED)
    leave()
    cluster.run("restore", backup)
    eventually(cluster.replicas[1].ready)
    cluster.run("prefixes", "add", *IDLE)
    cluster.run("prefixes", "add", MOVED)


def assert_flags_only_the_prefix_that_kept_its_key(flood, other):
    eventually(flood, lambda: KEPT in flagged(other) and "keys of some added prefixes" in problems(other))
    assert flagged(other) == {KEPT}


@pytest.mark.parametrize("shape", SHAPES)
def test_an_ingress_that_was_off_during_a_restore_counts_nothing_under_another_prefix(up, tmp_path, shape):
    cluster = up(*shape, replicas=2, rules=rules())
    ingress, other = cluster.replicas
    with exporting(cluster, rate=100) as sample:
        restore_after(cluster, tmp_path / "backup", lambda: ingress.stop(signal.SIGTERM))
        flood = Flood(sample)
        with paused(cluster.witnesses):
            ingress.start()
            eventually(ingress.get, "/v1/status")
            assert_flags_only_the_prefix_that_kept_its_key(flood, other)
        eventually(flood, lambda: {A, MOVED} <= flagged(other))
    sent = (flood.samples * 150_000, flood.samples * 100)
    cluster.await_totals({KEPT: sent, MOVED: sent, A: sent, **{prefix: (0, 0) for prefix in IDLE}})
    assert (ingress.data_dir / "lost-prefixes.txt").read_text() == f"{LOST}\n"
    for node in cluster.replicas + cluster.aggregators:
        shown = f"{node.get('/v1/peaks')} {node.get('/metrics')} {node.alerts()}"
        assert not any(prefix in shown for prefix in IDLE)


def test_an_ingress_that_a_restore_has_refused_flags_no_other_prefix(up, tmp_path):
    cluster = up(replicas=2, rules=rules())
    ingress, other = cluster.replicas
    with exporting(cluster, rate=100) as sample:
        try:
            restore_after(cluster, tmp_path / "backup", ingress.pause)
        finally:
            ingress.send(signal.SIGCONT)
        assert_flags_only_the_prefix_that_kept_its_key(Flood(sample), other)


def test_an_ingress_that_a_restore_has_refused_is_not_said_to_use_a_change(up, tmp_path):
    cluster = up(replicas=2)
    cluster.run("backup", tmp_path / "backup")
    cluster.run("prefixes", "add", *IDLE)
    with paused(cluster.replicas[1:]):
        cluster.run("restore", tmp_path / "backup")
    eventually(lambda: cluster.replicas[0].ready() and "refuse this node" in problems(cluster.replicas[1]))
    assert "1 of 2 replicas use them" in cluster.run("prefixes", "add", KEPT).stdout
    assert "4,095" in cluster.run("check").stdout


def test_a_restarted_replica_saves_its_counts_for_added_prefixes_with_no_aggregator(up):
    cluster = up("--aggregators", 1, replicas=2)
    ingress, other = cluster.replicas
    with exporting(cluster, rate=1) as sample:
        cluster.run("prefixes", "add", KEPT)
        with paused(cluster.aggregators):
            ingress.stop()
            ingress.start()
            eventually(ingress.get, "/v1/status")
            sample(KEPT)
            eventually(ingress.metric, "traffic_matched")
            ingress.stop(signal.SIGTERM)
    assert ingress.process.returncode == 0
    cluster.await_totals({KEPT: (1500, 1)}, [other])


def test_a_host_keeps_its_groups_limit_when_a_restore_takes_its_prefix_away(up, tmp_path, outputs):  # noqa: F811
    busy, flooded = "192.0.2.64/26", "192.0.2.128/26"
    cluster = up(replicas=1, rules=outputs.rules("linger_ms = 60000"))
    actor = cluster.replicas[0]
    with exporting(cluster, rate=100) as sample:
        cluster.run("backup", tmp_path / "backup")
        cluster.run("prefixes", "add", busy, flooded)
        with open(tmp_path / "rules.toml", "a") as file:
            for prefix, pps in {busy: 100_000_000, flooded: 3000}.items():
                file.write(f'[[group]]\nname = "{prefix}"\nprefixes = ["{prefix}"]\npps = {pps}\n')
        cluster.run("reload")
        cluster.run("restore", tmp_path / "backup")

        def banned_in_flood():
            for prefix in [busy, busy, flooded, A] * 10:
                sample(prefix)
            return set(bans(actor))

        eventually(lambda: banned_in_flood() >= {"192.0.2.0/32", "192.0.2.128/32"})
        assert "192.0.2.64/32" not in banned_in_flood()


@pytest.mark.parametrize("role", ["replicas", "aggregators"])
def test_a_node_lists_no_alerts_before_it_has_the_witnesses_prefixes(own_network, up, role):  # noqa: F811
    node = getattr(up("--aggregators", 1), role)[0]
    node.stop()
    cell_replies = f"udp dport {node.url.rpartition(':')[2]} @th,232,8 33"
    table = f"table ip deaf {{ chain in {{ type filter hook input priority 0; {cell_replies} drop; }}; }}"
    subprocess.run([need("nft"), table], check=True)
    node.start()
    eventually(node.fresh if role == "replicas" else lambda: "yet to hear from two witnesses" not in problems(node))
    assert node.call("/v1/alerts")[0] == 503
    subprocess.run(["nft", "delete table ip deaf"], check=True)
    assert eventually(node.get, "/v1/alerts")["alerts"] == []
