"""A ban ends once its flood's ingresses have been heard for the linger: no later, and no sooner."""

import socket
import time

import pytest
from harness import eventually, sflow_datagram
from packets import Agent
from test_evidence import LAST, VICTIM, calm, exporting, log, to  # noqa: F401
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
