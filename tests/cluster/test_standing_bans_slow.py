"""Bans that stand while the rules or the pipe change, or their ingress is away."""

import os
import signal
import time

import pytest
from harness import eventually
from test_evidence import NET, VICTIM, calm, exporting, log, to  # noqa: F401
from test_exabgp import HOST, announcing, exabgp, router, started  # noqa: F401


def listed(cluster, replica=0):
    return {ban["prefix"]: ban["confirmed"] for ban in cluster.replicas[replica].get("/v1/bans")["bans"]}


def test_a_renamed_group_keeps_the_ban_of_a_flood_that_takes_long_to_prove(exporting, tmp_path, log):  # noqa: F811
    def rules(name):
        group = f'[[group]]\nname = "{name}"\nprefixes = ["{NET}"]\nhost_pps = 1000\nwindow_ms = 200\n'
        return log.rules("pps = 1000000", "confirm_ms = 10000\nlinger_ms = 4000", group)

    cluster, exporter = exporting(rules("acme"))
    flows = {to(VICTIM): 1500}
    with exporter.running(flows, 1):
        eventually(log.named)
        (tmp_path / "rules.toml").write_text(rules("renamed"))
        cluster.run("reload")
        time.sleep(7)
        assert (log.named(), log.named("unban")) == ([VICTIM], [])
        calm(flows)
        eventually(log.named, "unban")


@pytest.mark.parametrize("limit", ["pps", "host_pps"])
def test_a_ban_waits_for_its_own_ingress_and_for_no_other_replica(exporting, log, limit):  # noqa: F811
    cluster, exporter = exporting(log.rules(f"{limit} = 500\nwindow_ms = 200", "linger_ms = 4000"))
    flows = {to(VICTIM): 2000}
    with exporter.running(flows, 1):
        eventually(log.named)
        cluster.replicas[3].pause()
        eventually(lambda: listed(cluster) == {f"{VICTIM}/32": False})
        time.sleep(4.5)
        assert "an alert, unconfirmed" in cluster.run("bans").stdout
        cluster.replicas[3].send(signal.SIGCONT)
        eventually(lambda: listed(cluster) == {f"{VICTIM}/32": True})
        assert (log.named(), log.named("unban")) == ([VICTIM], [])
        cluster.replicas[2].stop()
        calm(flows)
        eventually(log.named, "unban")


def test_a_route_that_a_reload_with_another_pipe_leaves_behind_is_named(router, exabgp, up, tmp_path):  # noqa: F811
    cluster = up(prefixes=[NET], rules=announcing(exabgp.pipe, actions="actors = [1]"))
    cluster.run("ban", HOST)
    eventually(router.has, HOST)
    moved = exabgp.pipe.with_name("moved")
    os.mkfifo(moved)
    before = exabgp.bridges()
    exabgp.conf.write_text(exabgp.conf.read_text().replace(str(exabgp.pipe), str(moved)))
    exabgp.process.send_signal(signal.SIGUSR2)
    eventually(lambda: not set(before) & set(exabgp.bridges()))
    cluster.run("unban", HOST)
    (tmp_path / "rules.toml").write_text(announcing(moved, actions="actors = [1]"))
    cluster.run("reload")
    eventually(lambda: f"it holds a route for {HOST} that is no ban's" in cluster.run("status").stdout)
    exabgp.kill()
    exabgp.start()
    eventually(lambda: router.has() and cluster.replicas[1].metric("actions_exabgp_up"))
