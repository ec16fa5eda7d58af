"""Routers that send IPFIX or NetFlow, from the cluster file to a ban."""

import os
import re
import signal
import socket
import subprocess
import time
import tomllib
from contextlib import ExitStack, contextmanager

import pytest
from exporters import FLOW_BYTES, FlowRouter, drafted, free_collector
from harness import eventually, exporter_table, listener_table, need
from packets import ethernet, udp, write_pcap

NET, HOST, LIMIT = "127.9.9.0/24", "127.9.9.1", 20_000


@pytest.fixture
def collecting(up, tmp_path):
    """Starts two replicas that take flows and ban, and gives their addresses. Any keys declare the router 127.0.0.1."""

    def start(**keys):
        rules = f'version = 1\n[detect]\npps = {LIMIT}\n[actions]\njson_lines = "{tmp_path}/actions"\n'
        cluster = up(replicas=2, prefixes=[NET], rules=rules)
        collectors = [free_collector(f"127.0.0.{2 + id}") for id in range(2)]
        tables = [listener_table(id, collector, "ipfix") for id, collector in enumerate(collectors)]
        tables += [exporter_table(sends="flows", **{"timeout_ms": 1000, **keys})] if keys else []
        cluster.file.write_text(cluster.file.read_text() + "".join(tables))
        for replica in cluster.replicas:
            replica.restart()
            eventually(replica.fresh)
        return cluster, collectors

    return start


@contextmanager
def nfprobe(folder, version, collector, hosts):
    config = folder / f"pmacctd-{version}.conf"
    config.write_text(
        f"pcap_interface: lo\npromisc: false\npcap_filter: udp and (dst {' or dst '.join(hosts)})\n"
        "plugins: nfprobe\naggregate: src_host,dst_host,src_port,dst_port,proto\npmacctd_ext_sampling_rate: 1000\n"
        f"nfprobe_receiver: {collector[0]}:{collector[1]}\nnfprobe_version: {version}\n"
        "nfprobe_timeouts: maxlife=1:expint=1\n"
    )
    with subprocess.Popen([need("pmacctd"), "-f", config], start_new_session=True) as probe:
        try:
            yield
        finally:
            os.killpg(probe.pid, signal.SIGKILL)


@pytest.mark.skipif(os.geteuid() != 0, reason="pmacctd needs root to capture")
def test_pmacct_gets_a_victim_banned_in_each_version_and_not_its_neighbour(collecting, tmp_path):
    cluster, collectors = collecting(sampling=1000, timeout_ms=2000)
    hosts = {version: (f"127.9.9.{version}", f"127.9.9.{100 + version}") for version in (5, 9, 10)}

    def bans_after_more_traffic():
        # A neighbour gets at most 0.8 of the limit, so each of its records has more than the limit allows in a second.
        time.sleep(1000 / (0.8 * LIMIT))
        for victim, neighbour in hosts.values():
            for host in [neighbour] + 30 * [victim]:
                out.sendto(b"", (host, 9))
        return {ban["prefix"] for ban in cluster.replicas[1].get("/v1/bans")["bans"]}

    with ExitStack() as probes, socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as out:
        for version, both in hosts.items():
            probes.enter_context(nfprobe(tmp_path, version, collectors[0], both))
        eventually(lambda: bans_after_more_traffic() == {f"{victim}/32" for victim, _ in hosts.values()})
    status = cluster.replicas[0].get("/v1/status")
    assert max(map(int, re.findall(r"intervals of up to (\d+) ms", " ".join(status["problems"])))) > 1000
    assert cluster.replicas[0].metric("traffic_malformed") == cluster.replicas[0].metric("ipfix_missed") == 0
    assert "exporter_misdeclared" not in status["detection"]["causes"]


def test_softflowd_is_drafted_and_then_counts_exactly_in_each_version(collecting, tmp_path):
    cluster, collectors = collecting()
    # Half of the sources are above the destination, so softflowd marks their flows as departures.
    sources = [nth + 0x90000000 * (nth % 2) for nth in range(200)]

    def play(version: int, *more: str) -> None:
        frames = [
            (time.time() - 1 + nth / 1000, ethernet(udp(HOST, 5000, source=one))) for nth, one in enumerate(sources)
        ]
        capture = write_pcap(tmp_path / "flows.pcap", frames, link=1)
        words = ["-d", "-r", capture, "-v", str(version), "-n", "%s:%d" % collectors[0], "-c", "none", *more]
        subprocess.run([need("softflowd"), *words], check=True, capture_output=True, timeout=60)

    text = drafted(cluster, lambda: play(9, "-s", "10"))
    (table,) = tomllib.loads(text)["exporter"]
    assert (table["sends"], table["samples"], table["sampling"], table["owner"]) == ("flows", "arrivals", 10, 0)
    cluster.file.write_text(cluster.file.read_text() + text.replace('timeout_ms = "?"', "timeout_ms = 5000"))
    cluster.run("apply")
    for runs, words in enumerate([[5], [9], [10], [10, "-b"]], start=1):
        play(*words, "-s", "10")
        cluster.await_totals({NET: (68 * 200 * runs, 200 * runs)})
    assert cluster.replicas[0].metric("traffic_malformed") == cluster.replicas[0].metric("ipfix_missed") == 0


def test_a_router_that_sends_to_two_replicas_counts_once_from_before_its_template(collecting):
    cluster, collectors = collecting(sampling=[10, 20])
    router, flows = FlowRouter("127.0.0.1", collectors), 0

    def causes_after_a_flow(with_template: bool) -> list[str]:
        nonlocal flows
        flows += 1
        router.flow(HOST, 3, with_template=with_template)
        return cluster.replicas[0].get("/v1/status")["detection"]["causes"]

    eventually(lambda: "ipfix_no_template" in causes_after_a_flow(False))
    eventually(lambda: "ipfix_no_rate" in causes_after_a_flow(True))
    cluster.await_totals({NET: (30 * FLOW_BYTES * flows, 30 * flows)})
    router.options((149, 4, 0), (34, 4, 20))
    cluster.await_totals({NET: (60 * FLOW_BYTES * flows, 60 * flows)})


def test_a_restarted_replica_knows_the_templates_and_counts_no_departure(collecting):
    cluster, collectors = collecting(sampling=1, samples="both", fixed_templates=True)
    replica, router, arrived = cluster.replicas[0], FlowRouter("127.0.0.1", collectors), 5000
    # By its clock, the router repeats its template every five minutes.
    router.skew = -300
    router.flow(HOST, 5000, (61, 1, 1))
    router.skew = 0
    router.flow(HOST, 5000, (61, 1, 0))
    cluster.await_totals({NET: (FLOW_BYTES * arrived, arrived)})
    eventually((replica.data_dir / "flow-templates").exists)
    replica.stop(signal.SIGTERM)
    replica.start()
    eventually(replica.fresh)

    def bans_after_a_flood() -> list[str]:
        nonlocal arrived
        time.sleep(0.1)
        arrived += LIMIT
        for direction in (1, 0):
            router.flow(HOST, LIMIT, (61, 1, direction), with_template=False)
        return [ban["prefix"] for ban in replica.get("/v1/bans")["bans"]]

    assert eventually(bans_after_a_flood) == [f"{HOST}/32"]
    cluster.await_totals({NET: (FLOW_BYTES * arrived, arrived)})


def test_a_router_that_restarts_with_another_template_while_its_replica_is_down_is_not_misread(collecting):
    cluster, collectors = collecting(sampling=[1, 1000])
    replica, router = cluster.replicas[0], FlowRouter("127.0.0.1", collectors)
    for skew in (-300, 0):
        router.skew = skew
        router.flow(HOST, 100, (34, 4, 1))
    cluster.await_totals({NET: (FLOW_BYTES * 200, 200)})
    replica.stop(signal.SIGTERM)
    replica.start()
    eventually(replica.fresh)
    # The numbers of its new life have passed the old ones, and a port's index stands where the rate stood.
    router.number += 10
    for nth in range(1, 31):
        time.sleep(0.1)
        router.flow(HOST, 100, (10, 4, 600), with_template=nth == 30)
    assert replica.get("/v1/bans")["bans"] == []
    cluster.await_totals({NET: (FLOW_BYTES * 3200, 3200)})
