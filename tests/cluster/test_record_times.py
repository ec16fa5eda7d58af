"""Records of attacks go by the times of their traffic, whatever the rules and the actors do meanwhile."""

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
