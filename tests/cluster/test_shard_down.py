"""Replicas that start while the first shard is down still flag and ban in the others."""

import contextlib

import pytest
from bgp import Speaker
from harness import A, eventually
from test_keys import paused
from test_rules import VICTIM, exporting, flagged, rules

OTHERS = [f"10.0.{index}.0/24" for index in range(200)]


@pytest.mark.parametrize("aggregators", [0, 1])
def test_a_flood_in_another_shard_is_flagged_and_blackholed(up, tmp_path, aggregators):
    with contextlib.closing(Speaker(tmp_path / "pipe")) as speaker:
        text = rules(f'[actions.exabgp]\npipe = "{speaker.path}"\n')
        cluster = up("--shards", 2, "--aggregators", aggregators, "--spare-keys", 2, prefixes=[*OTHERS, A], rules=text)
        assert cluster.replicas[0].read([A])[1]["totals"][0]["shard"] == 1
        with exporting(cluster, rate=100) as sample, paused(cluster.witnesses[:3]):
            for replica in cluster.replicas:
                replica.stop()
            for replica in cluster.replicas:
                replica.start()

            def despite_flood(condition):
                for _ in range(20):
                    sample(VICTIM)
                return condition()

            eventually(despite_flood, lambda: all(A in flagged(replica) for replica in cluster.replicas))
            eventually(despite_flood, lambda: ("announce", VICTIM) in speaker.commands())
