"""New rules ban no flood that the old ones spared, and leave no actor behind with its routes."""

import time

import pytest
from harness import eventually
from test_actors import HOST, outputs  # noqa: F401
from test_evidence import LAST, NET, VICTIM, calm, exporting, log, to  # noqa: F401
from test_keys import paused
from test_orders import order, unban_without
from test_standing_bans_slow import listed

LONG_HOLD = "window_ms = 100\nhold_ms = 60000\n"
SCRUB = '[[response]]\nname = "scrub"\nannounce_length_v4 = 24\nnext_hop_v4 = "192.0.2.9"\n'
GROUP = '[[group]]\nname = "watched"\nprefixes = ["{}"]\n'
PROOFS = {
    "meters": ("host_pps = 2000", GROUP.format(NET), f"{VICTIM}/32"),
    "packets": ("pps = 2000", GROUP.format(f"{VICTIM}/32"), f"{VICTIM}/32"),
    "sum": ("", SCRUB + GROUP.format(NET) + 'sum_pps = 2000\non_sum = "scrub"\n', NET),
}


@pytest.mark.parametrize("proof", PROOFS)
def test_a_flood_that_ended_under_alert_only_is_never_banned(exporting, tmp_path, log, proof):  # noqa: F811
    limit, group, banned = PROOFS[proof]
    cluster, exporter = exporting(log.rules(LONG_HOLD + limit, more=group + "alert_only = true\n"))
    flows = {to(VICTIM): 20_000, to(LAST): 300}
    with exporter.running(flows, 10):
        eventually(cluster.replicas[0].alerts)
        time.sleep(1)
        calm(flows, 300)
        (tmp_path / "rules.toml").write_text(log.rules(LONG_HOLD + limit, more=group + "alert_only = false\n"))
        cluster.run("reload")
        time.sleep(2)
        assert listed(cluster) == {}
        flows[to(VICTIM)] = 20_000
        eventually(lambda: banned in listed(cluster))


@pytest.mark.parametrize("command", ["apply", "reload"])
def test_an_actor_that_does_not_answer_leaves_only_on_the_operators_word(up, tmp_path, outputs, command):  # noqa: F811
    def name_actors(actors: list[int]) -> None:
        (tmp_path / "rules.toml").write_text(outputs.rules(f"actors = {actors}"))

    cluster = up(rules=outputs.rules("actors = [0, 1, 2]"))
    cluster.run("ban", HOST)
    name_actors([0, 1])
    with paused(cluster.replicas[2:]):
        assert "add --actor-is-down 2" in cluster.run(command, status=1).stderr
        unban_without(["replica 2"], cluster.replicas[0], HOST, request="lift")
    cluster.replicas[2].stop()
    assert "add --actor-is-down 2" in cluster.run(command, "--actor-is-down", 1, status=1).stderr
    cluster.run(command, "--actor-is-down", 2, status=0 if command == "apply" else 1)
    assert eventually(lambda: order(cluster.replicas[0], "unban", HOST, request="lift"))
    cluster.replicas[2].start()
    eventually(cluster.replicas[2].ready)
    name_actors([0])
    cluster.run(command)
