"""Records of attacks go by the times of their traffic, whatever the rules and the actors do meanwhile."""

import random
import signal
import time

import pytest
from harness import eventually
from packets import stream, udp, write_pcap
from test_evidence import NET, VICTIM, log  # noqa: F401
from test_records import ended_attacks


def test_an_attack_keeps_its_shares_when_its_limit_is_taken_away(up, tmp_path, log):  # noqa: F811
    capture = write_pcap(tmp_path / "in.pcap", stream(lambda i: udp(VICTIM, 123), 4000, 0, 2))
    cluster = up("--pcap", capture, replicas=1, prefixes=[NET], rules=log.rules("pps = 2000\nhold_ms = 4000"))
    (replica,) = cluster.replicas
    eventually(log.named)
    (tmp_path / "rules.toml").write_text(log.rules("pps = 0\nhold_ms = 4000"))
    cluster.run("reload")
    (attack,) = ended_attacks(replica, 1)
    for told in (attack, *replica.alerts()):
        assert [part["share"] for part in told["victims"] + told["kinds"]] == [1, 1]
    for command in ("alerts", "attacks"):
        assert f"{VICTIM} (100%), udp from port 123 (100%)" in cluster.run(command).stdout


def test_pulses_through_different_ingresses_have_their_true_peak(up, tmp_path):
    packets = []
    for pulse in range(3):
        # A capture is divided among the ingresses by source.
        packets += stream(
            lambda i, source=pulse + 1: udp(VICTIM, 123, source=source), 10_000, 2 * pulse, 2 * pulse + 0.5
        )
    rules = "version = 1\n[detect]\npps = 3000\nhold_ms = 4000\n"
    cluster = up("--pcap", write_pcap(tmp_path / "in.pcap", packets), prefixes=[NET], rules=rules)
    cluster.await_capture()
    (attack,) = ended_attacks(cluster.replicas[0], 1)
    assert attack["victim"] == VICTIM and len(attack["ingresses"]) > 1
    assert attack["peak"]["packets_per_s"] == pytest.approx(10_000, rel=0.03)


def test_separate_floods_keep_their_own_victims_while_the_replicas_stall(up, tmp_path):
    floods = {f"198.18.7.{number}": 1000 + number for number in range(1, 5)}
    packets = []
    for place, (victim, port) in enumerate(floods.items()):
        packets += stream(lambda i, packet=udp(victim, port): packet, 5000, 1 + 3.5 * place, 3.5 + 3.5 * place)
    rules = "version = 1\n[detect]\npps = 2000\nhold_ms = 500\n"
    cluster = up("--pcap", write_pcap(tmp_path / "in.pcap", packets), prefixes=[NET], rules=rules)
    chance, end = random.Random(1), time.monotonic() + 15
    while time.monotonic() < end:
        stalled = chance.sample(cluster.replicas, chance.randint(1, 3))
        for replica in stalled:
            replica.pause()
        time.sleep(chance.uniform(0.1, 0.9))
        for replica in stalled:
            replica.send(signal.SIGCONT)
        time.sleep(chance.uniform(0.5, 1))
    cluster.await_capture()
    for attack, (victim, port) in zip(reversed(ended_attacks(cluster.replicas[0], len(floods))), floods.items()):
        assert (attack["victim"], [kind["source_port"] for kind in attack["kinds"]]) == (victim, [port])
        assert attack["duration_ms"] == pytest.approx(2500, abs=100)
        assert attack["peak"]["packets_per_s"] == pytest.approx(5000, rel=0.03)
