"""What the history, the alerts and the JSON lines say of attacks with several victims, parts or prefixes."""

import pytest
import test_evidence
from harness import eventually
from packets import SYN, read_pcap, stream, tcp, udp, write_pcap
from test_victims import download, kind, largest

log = test_evidence.log
NET, FIRST, SECOND = "198.18.0.0/20", "198.18.3.3", "198.18.4.4"


def ended_attacks(replica, count):
    def look():
        attacks = replica.get("/v1/attacks")["attacks"]
        return len(attacks) == count and not any(attack["active"] for attack in attacks) and attacks

    return eventually(look)


def test_each_victim_has_its_own_record_message_and_packets(up, tmp_path, log):
    packets = stream(lambda i: udp(FIRST, 123), 9000, 0, 3)
    packets += stream(lambda i: tcp(SECOND, 1024 + i, SYN), 3000, 3, 6)
    capture = write_pcap(tmp_path / "in.pcap", packets)
    replica = up("--pcap", capture, prefixes=[NET], rules=log.rules("pps = 1000")).replicas[1]
    expected = {FIRST: (FIRST, kind("udp", 123)), SECOND: (SECOND, kind("tcp", tcp_flags="S"))}

    second, first = ended_attacks(replica, 2)
    for attack, victim in ((first, FIRST), (second, SECOND)):
        assert (attack["victim"], largest(attack)) == (victim, expected[victim])
        assert [action["prefix"] for action in attack["actions"]] == [f"{victim}/32"]
    assert first["peak"]["packets_per_s"] > 4000 > second["peak"]["packets_per_s"] > 1000
    for attack, sent in ((first, 27_000), (second, 9000)):
        assert sum(attack["rates"]["packets_per_s"]) * attack["rates"]["step_ms"] / 1000 == pytest.approx(
            sent, rel=0.25
        )
    assert [largest(line["alert"]) for line in log.lines()] == list(expected.values())

    (alert,) = replica.alerts()
    assert [victim["share"] for victim in alert["victims"]] == pytest.approx([0.75, 0.25], abs=0.07)
    for prefix, share in ((NET, 0.75), (FIRST, 1), (SECOND, 0)):
        sample = read_pcap(download(replica, f"/v1/sample?prefix={prefix}"))
        assert sample.count(udp(FIRST, 123)) / len(sample) == pytest.approx(share, abs=0.07)


def test_the_alert_on_a_sum_names_its_victim_and_is_logged_as_an_alert(up, tmp_path, log):
    member, stranger = "2001:db8::/32", "198.19.0.0/24"
    packets = stream(lambda i: udp("2001:db8::9", 53), 5000, 0, 2) + stream(lambda i: udp(FIRST, 443), 200, 0, 2)
    packets += stream(lambda i: udp("198.19.0.1", 123), 8000, 0, 2)
    group = f'[[group]]\nname = "c"\nprefixes = ["{NET}", "{member}"]\nsum_pps = 1000\n'
    capture = write_pcap(tmp_path / "in.pcap", packets)
    replica = up("--pcap", capture, prefixes=[NET, member, stranger], rules=log.rules("", more=group)).replicas[1]

    (attack,) = ended_attacks(replica, 1)
    eventually(lambda: len(log.lines()) == 2)
    assert [(line["action"], line["group"]) for line in log.lines()] == [("alert", "c"), ("alert_end", "c")]
    for told in (attack, replica.alerts()[0], log.lines()[0]["alert"]):
        assert told["sum"] and largest(told) == ("2001:db8::9", kind("udp", 53))
    assert replica.get("/v1/bans")["bans"] == []


@pytest.mark.parametrize("aggregators", [0, 2])
def test_each_ingress_has_its_share_of_the_whole_flood(up, tmp_path, log, aggregators):
    # A capture is divided among the ingresses by source.
    packets = stream(lambda i: udp(FIRST, 123, source=1), 8000, 0, 2)
    packets += stream(lambda i: udp(FIRST, 53, source=2), 2000, 2, 4.25)
    options = "--pcap", write_pcap(tmp_path / "in.pcap", packets), "--aggregators", aggregators
    replica = up(*options, prefixes=[NET], rules=log.rules("pps = 500")).replicas[1]
    for told in (*ended_attacks(replica, 1), *replica.alerts()):
        for parts in (told["ingresses"], told["kinds"]):
            assert [part["share"] for part in parts] == pytest.approx([0.78, 0.22], abs=0.1)
