"""Replicas that start while a shard is down still flag and ban in the others, and keep its bans right."""

import contextlib
import signal

import pytest
from bgp import Speaker
from harness import A, eventually
from test_actors import bans, outputs  # noqa: F401
from test_keys import paused, problems
from test_rules import VICTIM, exporting, flagged, rules
from test_unread_keys import flooding

OTHERS = [f"10.0.{index}.0/24" for index in range(200)]
ADDED, ADDED_HOST = "10.9.0.0/24", "10.9.0.1/32"


@pytest.mark.parametrize("aggregators", [0, 1])
def test_a_flood_in_another_shard_is_flagged_and_blackholed(up, tmp_path, aggregators):
    with contextlib.closing(Speaker(tmp_path / "pipe")) as speaker:
        text = rules(f'[actions.exabgp]\npipe = "{speaker.path}"\n')
        cluster = up("--shards", 2, "--aggregators", aggregators, "--spare-keys", 2, prefixes=[*OTHERS, A], rules=text)
        assert cluster.replicas[0].read([A])[1]["totals"][0]["shard"] == 1
        with exporting(cluster, rate=100) as sample, paused(cluster.witnesses[:3]):
            # Each gets the orders from those that are running.
            for replica in cluster.replicas:
                replica.stop()
                replica.start()
                eventually(replica.get, "/v1/peer/bans")

            def despite_flood(condition):
                for _ in range(20):
                    sample(VICTIM)
                return condition()

            eventually(despite_flood, lambda: all(A in flagged(replica) for replica in cluster.replicas))
            eventually(despite_flood, lambda: ("announce", VICTIM) in speaker.commands())


@pytest.fixture
def led_by_second(up, outputs):  # noqa: F811
    text = outputs.rules("linger_ms = 200_000\nactors = [1, 0, 2]")
    return up("--shards", 2, "--spare-keys", 2, prefixes=[*OTHERS, A], rules=text)


def add_to_second_shard(cluster):
    cluster.run("prefixes", "add", ADDED)
    eventually(lambda: cluster.replicas[0].read([ADDED])[0] == 200)
    assert cluster.replicas[0].read([ADDED])[1]["totals"][0]["shard"] == 1


def test_a_floods_ban_outlasts_an_actor_that_cannot_read_its_prefix(led_by_second, outputs):  # noqa: F811
    cluster = led_by_second
    ingress, leader, _ = cluster.replicas
    with exporting(cluster, rate=100) as sample, flooding(sample, ADDED_HOST):
        # Its folder must be old. With an empty one it would borrow the others' prefixes.
        leader.stop(signal.SIGTERM)
        add_to_second_shard(cluster)
        eventually(lambda: bans(ingress) == {ADDED_HOST: (False, True)} and outputs.told())
        with paused(cluster.witnesses[3:]):
            leader.start()
            eventually(lambda: leader.get("/v1/status")["metrics"].get("actions_in_force") == 1)
            assert ADDED_HOST in bans(leader)
            cluster.run("ban", "10.9.0.2/32")
            eventually(lambda: "10.9.0.2 ban" in outputs.told())
        eventually(leader.ready)
    assert "10.9.0.1 unban" not in outputs.told()
    assert ("withdraw", ADDED_HOST) not in outputs.speaker.commands()


def test_an_actor_that_cannot_read_a_retirement_still_runs_its_unban(led_by_second, outputs):  # noqa: F811
    cluster = led_by_second
    leader = cluster.replicas[1]
    add_to_second_shard(cluster)
    eventually(lambda: leader.read([ADDED])[0] == 200)
    cluster.run("ban", ADDED_HOST)
    eventually(outputs.told)
    # With one actor dead, the order outlasts the retirement. The script cannot start, so its unban stays owed.
    cluster.replicas[2].stop()
    outputs.script.chmod(0o644)
    eventually(lambda: "Replica 2 does not answer" in problems(leader))
    cluster.run("prefixes", "retire", ADDED)
    eventually(lambda: leader.metric("action_script_failures") >= 2)
    with paused(cluster.witnesses[3:]):
        leader.stop()
        outputs.script.chmod(0o755)
        leader.start()
        eventually(lambda: outputs.told() == ["10.9.0.1 ban", "10.9.0.1 unban"])
