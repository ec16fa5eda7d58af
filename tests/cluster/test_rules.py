"""Rules, actions, and changes to both on a running cluster."""

import contextlib
import json
import random
import signal
import socket
import time
from datetime import datetime

import pytest
from bgp import Speaker
from harness import A, B, eventually, frame_to, sflow_datagram, steady, write_capture

VICTIM = "192.0.2.1/32"
NEW = "192.0.2.128/25"


def rules(more="", pps=2000):
    return f"version = 1\n[detect]\nwindow_ms = 100\nhold_ms = 200\npps = {pps}\n{more}"


def seconds_of(text):
    return datetime.fromisoformat(text).timestamp()


def flagged(replica):
    return {alert["prefix"] for alert in replica.alerts()}


@pytest.fixture
def speaker(tmp_path):
    reader = Speaker(tmp_path / "exabgp.in")
    yield reader
    reader.close()


@contextlib.contextmanager
def exporting(cluster, rate):
    """Yields a function that sends one sFlow sample for a prefix to replica 0."""
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as exporter:
        # The port is this test's on 127.0.0.1, and the replica takes the same one on another loopback address.
        exporter.bind(("127.0.0.1", 0))
        collector = ("127.0.0.2", exporter.getsockname()[1])
        cluster.add_router(collector, timeout_ms=0)

        def sample(prefix):
            exporter.sendto(sflow_datagram([frame_to(prefix, 1500)], rate), collector)

        eventually(lambda: sample("203.0.113.0/24") or cluster.replicas[0].metric("traffic_unmatched"))
        yield sample


def test_one_huge_sflow_sample_is_counted_exactly_and_raises_no_alert(up):
    cluster = up(rules=rules())
    with exporting(cluster, 4_000_000) as sample:
        sample(A)
        cluster.await_totals({A: (6_000_000_000, 4_000_000)})
        assert eventually(lambda: sample(B) or flagged(cluster.replicas[0])) == {B}


def test_sampling_noise_raises_no_alert_and_a_flood_does(up):
    cluster = up(rules="version = 1\n[detect]\npps = 500_000\n")
    replica, arrivals = cluster.replicas[1], random.Random(1)
    with exporting(cluster, 1000) as sample:
        for _ in range(1000):
            time.sleep(arrivals.expovariate(250))
            sample(A)
        assert "a flood of twice the limit takes about" in cluster.run("status").stdout
        assert flagged(replica) == set()
        assert eventually(lambda: any(sample(B) for _ in range(200)) or flagged(replica)) == {B}


def test_a_group_has_a_window_of_its_own(up, tmp_path):
    burst = steady("192.0.2.1", 5000, 0, 0.5) + steady("198.51.100.1", 5000, 0.5, 1.5)
    slow = f'[[group]]\nname = "slow"\nprefixes = ["{A}"]\nwindow_ms = 2000\n'
    cluster = up("--pcap", write_capture(tmp_path / "in.pcap", burst), rules=rules(slow))
    assert eventually(flagged, cluster.replicas[0]) == {B}


def test_limits_are_suggested_from_peaks_and_a_rules_file_can_be_tried(up, tmp_path):
    packets = steady("192.0.2.1", 4000, 0, 3) + steady("198.51.100.1", 400, 0, 3)
    cluster = up("--pcap", write_capture(tmp_path / "in.pcap", sorted(packets)), rules=rules(pps=0))
    cluster.await_capture()

    def advice(*options):
        return json.loads(cluster.run("limits", "--json", *options).stdout)

    [default] = eventually(lambda: advice()["suggestions"])
    assert 3900 < default["highest"]["packets_per_s"] < default["suggested"]["packets_per_s"] < 12_000
    assert advice("--except", A)["suggestions"][0]["suggested"]["packets_per_s"] < 1200
    assert "would have flagged none" in cluster.run("limits").stdout
    (tmp_path / "tried.toml").write_text(rules())
    assert [peak["prefix"] for peak in advice("--rules", tmp_path / "tried.toml")["flagged"]] == [A]
    assert A in cluster.run("limits", "--rules", tmp_path / "tried.toml").stdout
    assert "holds no tracked prefix" in cluster.run("limits", "--except", "10.0.0.0/8", status=1).stderr


def test_the_longest_match_decides_which_limit_applies(up, tmp_path):
    wide, host = "198.18.0.0/22", "198.18.1.1/32"
    packets = steady("198.18.1.1", 5000, 0, 1) + steady("192.0.2.1", 5000, 0.5, 1)
    cluster = up(
        "--pcap",
        write_capture(tmp_path / "in.pcap", packets),
        prefixes=[wide, host, A],
        rules=rules(f'[[group]]\nname = "server"\nprefixes = ["{host}"]\npps = 10000\n'),
    )
    cluster.await_totals({host: (500_000, 5000), wide: (0, 0), A: (250_000, 2500)})
    assert [eventually(flagged, replica) for replica in cluster.replicas] == [{A}] * 3


def test_a_restart_during_an_attack_gives_one_announcement_and_one_withdrawal(up, tmp_path, speaker):
    log = tmp_path / "actions.jsonl"
    cluster = up(
        "--pcap",
        write_capture(tmp_path / "in.pcap", steady("192.0.2.1", 8000, 0, 6)),
        rules=rules(f'[actions]\nlinger_ms = 1000\njson_lines = "{log}"\n[actions.exabgp]\npipe = "{speaker.path}"\n'),
    )
    eventually(speaker.commands)
    cluster.replicas[0].restart()
    cluster.await_capture()
    eventually(lambda: len(speaker.commands()) > 1 and len(log.read_text().splitlines()) > 3)
    cluster.stop()
    assert speaker.commands() == [("announce", VICTIM), ("withdraw", VICTIM)]
    assert sorted(json.loads(line)["action"] for line in log.read_text().splitlines()) == [
        "announce",
        "ban",
        "unban",
        "withdraw",
    ]


@pytest.mark.parametrize("body", ["exit 0", "exec sleep 60"])
def test_detection_goes_on_whatever_the_script_does(up, tmp_path, body):
    script, calls = tmp_path / "notify", tmp_path / "calls"
    script.write_text(f'#!/bin/sh\necho "$@" >> {calls}\n{body}\n')
    script.chmod(0o755)
    packets = steady("192.0.2.1", 8000, 0, 2) + steady("198.51.100.1", 8000, 1, 2)
    cluster = up(
        "--pcap",
        write_capture(tmp_path / "in.pcap", packets),
        rules=rules(f'[actions.script]\npath = "{script}"\ntimeout_ms = 50000\n'),
    )
    eventually(lambda: calls.exists() and calls.read_text().endswith("ban\n"))
    for replica in cluster.replicas:
        eventually(lambda: flagged(replica) == {A, B})
        started = {alert["prefix"]: seconds_of(alert["started"]) for alert in replica.alerts()}
        assert started[B] - started[A] < 10
    cluster.await_totals({A: (1_600_000, 16_000), B: (800_000, 8000)})
    cluster.replicas[0].stop(signal.SIGTERM)


def test_the_default_route_is_never_announced(up, tmp_path, speaker):
    actions = f'[actions.exabgp]\npipe = "{speaker.path}"\n'
    packets = steady("203.0.113.1", 8000, 0, 1) + steady("192.0.2.1", 8000, 0.5, 1)
    cluster = up(
        "--pcap", write_capture(tmp_path / "in.pcap", packets), prefixes=["0.0.0.0/0", A], rules=rules(actions)
    )
    assert eventually(speaker.commands) == [("announce", VICTIM)]
    assert flagged(cluster.replicas[0]) == {"0.0.0.0/0", A}
    eventually(lambda: "0.0.0.0/0" in cluster.run("status").stdout)
    (tmp_path / "rules.toml").write_text(rules(actions + "shortest_v4 = 0\n"))
    assert "shortest_v4" in cluster.run("check", status=1).stderr


def test_rules_change_on_a_running_cluster_and_a_bad_file_changes_nothing(up, tmp_path):
    capture = write_capture(tmp_path / "in.pcap", steady("192.0.2.1", 1000, 0, 60))
    cluster = up("--pcap", capture, rules=rules(pps=100_000))
    replica = cluster.replicas[0]
    file = tmp_path / "rules.toml"
    file.write_text(rules("ppps = 1\n", pps=100))
    replica.send(signal.SIGHUP)
    eventually(lambda: "rules.toml:6: detect.ppps is not a known key" in cluster.run("status").stdout)
    assert replica.alerts() == []

    file.write_text(rules(pps=100))
    assert "3 of 3" in cluster.run("reload").stdout
    assert [eventually(flagged, other) for other in cluster.replicas] == [{A}] * 3
    assert "ppps" not in cluster.run("status").stdout
    assert "ACTIVE" in cluster.run("alerts").stdout


def test_prefixes_are_added_and_retired_under_traffic_and_no_packet_is_lost(up, tmp_path):
    cluster = up("--pcap", write_capture(tmp_path / "in.pcap", steady("192.0.2.200", 1000, 0, 15)))
    replica = cluster.replicas[1]
    eventually(lambda: replica.totals([A])[A][1])
    assert replica.read([NEW])[0] == 404
    assert "3 of 3" in cluster.run("prefixes", "add", NEW).stdout
    eventually(lambda: replica.totals([NEW])[NEW][1])
    cluster.run("prefixes", "retire", NEW)
    assert replica.publish({NEW: (1, 1)})[0] == 404
    cluster.await_capture()
    eventually(lambda: sum(packets for _, packets in replica.totals([A, NEW]).values()) == 15_000)
    totals = replica.totals([A, NEW])
    replica.restart()
    cluster.await_totals(totals)


def test_a_replica_that_missed_a_change_loads_it_when_it_starts(up):
    cluster = up()
    late = cluster.replicas[2]
    late.stop()
    assert "2 of 3" in cluster.run("prefixes", "add", NEW).stdout
    cluster.replicas[0].save({NEW: (7, 1)})
    late.start()
    cluster.await_totals({NEW: (7, 1), A: (0, 0)})


def test_a_count_limits_the_alerts_that_are_listed_but_not_their_number(up):
    hosts = [f"192.0.2.{i}/32" for i in range(6)]
    held = f'[[group]]\nname = "held"\nprefixes = {hosts[3:]}\npps = 2000\nhold_ms = 600_000\n'
    replica = up(prefixes=hosts, rules=rules(held)).replicas[0]
    for host in hosts:
        replica.save({host: (10**8, 10**6)})
    eventually(lambda: replica.get("/v1/alerts")["ended"] == 3)
    every = [alert["prefix"] for alert in replica.alerts()]
    assert sorted(every[:3]) == hosts[3:] and sorted(every[3:]) == hosts[:3]
    for count, expected in ((2, every[:2]), (4, every[:3] + every[-1:]), (7, every)):
        answer = replica.get(f"/v1/alerts?count={count}")
        assert ([alert["prefix"] for alert in answer["alerts"]], answer["active"], answer["ended"]) == (expected, 3, 3)
    assert [replica.call(f"/v1/alerts?{query}")[0] for query in ("count=0", "cuont=1")] == [400, 400]
