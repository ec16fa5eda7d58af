"""A ban ends once its flood's ingresses have been heard for the linger: no later, and no sooner."""

import socket
import time

import pytest
from harness import eventually, router_tables, sflow_datagram
from packets import Agent
from test_evidence import LAST, NET, VICTIM, calm, exporting, log, to  # noqa: F401
from test_standing_bans_slow import listed

LIMIT = "pps = 2000\nwindow_ms = 100\nhold_ms = 500"


def causes(replica) -> list[str]:
    return replica.get("/v1/status")["detection"]["causes"]


def lose_a_datagram(exporter) -> None:
    exporter.agent.stamp(sflow_datagram([], 10))


def send_a_stray(exporter) -> None:
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as stranger:
        stranger.bind(("127.0.0.9", 0))
        stranger.sendto(Agent(9).stamp(sflow_datagram([], 10)), exporter.collector)


@pytest.mark.parametrize(
    ("mishap", "cause"), [(lose_a_datagram, "sflow_missed"), (send_a_stray, "exporter_undeclared")]
)
def test_a_ban_ends_while_a_mishap_is_still_reported(exporting, log, mishap, cause):  # noqa: F811
    cluster, exporter = exporting(log.rules(LIMIT, "linger_ms = 4000"))
    flows = {to(VICTIM): 20_000, to(LAST): 300}
    with exporter.running(flows, 10):
        eventually(log.named)
        mishap(exporter)
        eventually(lambda: cause in causes(cluster.replicas[3]))
        calm(flows, 300)
        eventually(log.named, "unban")
        assert cause in causes(cluster.replicas[3])
        assert "silent_ingress" in causes(cluster.replicas[0])


def test_a_ban_waits_while_most_datagrams_are_lost(exporting, log):  # noqa: F811
    cluster, exporter = exporting(log.rules(LIMIT, "linger_ms = 4000"))
    send = exporter.send

    def send_one_in_twenty(datagram: bytes) -> None:
        for _ in range(19):
            lose_a_datagram(exporter)
        send(datagram)

    flows = {to(VICTIM): 20_000, to(LAST): 300}
    with exporter.running(flows, 10):
        eventually(log.named)
        exporter.send = send_one_in_twenty
        calm(flows, 300)
        flows[to(VICTIM)] = 20_000 // 20
        time.sleep(8)
        assert listed(cluster) == {f"{VICTIM}/32": False}
        exporter.send = send
        eventually(log.named, "unban")


def test_a_linger_that_an_input_cannot_honour_is_refused(up, tmp_path, log):  # noqa: F811
    cluster = up(replicas=1, prefixes=[NET], rules=log.rules(LIMIT, "linger_ms = 5000"))
    plain = cluster.file.read_text()
    for silence, cause in [(60_000, "needs 61500 ms"), (10, "must be from 1000")]:
        cluster.file.write_text(f'{plain}\n[[input]]\ninterface = "lo"\nsilent_after_ms = {silence}\n')
        assert cause in cluster.run("check", status=1).stderr
    for keys, least in [({"silent_after_ms": 60_000}, 62_500), ({"sends": "flows", "timeout_ms": 10_000}, 33_500)]:
        tables = router_tables(0, ("127.0.0.2", 6343), **keys)
        cluster.file.write_text(plain + tables.replace("sflow = ", "ipfix = " if "sends" in keys else "sflow = "))
        for command in [("check",), ("apply",), ("replica", "--id", 0)]:
            assert f"needs {least} ms" in cluster.run(*command, status=1).stderr
    for linger in ("linger_ms = 33500", ""):
        (tmp_path / "rules.toml").write_text(log.rules(LIMIT, linger))
        cluster.run("check")


def test_the_least_linger_outlasts_a_router_that_falls_silent(exporting, log):  # noqa: F811
    cluster, exporter = exporting(log.rules(LIMIT, "linger_ms = 4000"))
    with exporter.running({to(VICTIM): 20_000}, 10):
        eventually(log.named)
    time.sleep(6)
    assert listed(cluster) == {f"{VICTIM}/32": False}
