"""Limits for hosts and for kinds of traffic, from the rules file to the ban."""

from harness import eventually
from packets import ACK, SYN, stream, tcp, udp, write_pcap
from test_evidence import log  # noqa: F401

NET, OTHER_NET, NET_V6 = "198.18.0.0/20", "198.18.16.0/24", "2001:db8::/32"
GROUPS = f"""
[[group]]
name = "large"
prefixes = ["198.18.1.1"]
host_pps = 5000

[[group]]
name = "acme"
prefixes = ["{OTHER_NET}"]

[[group.limit]]
match = {{ tcp_flags = "syn" }}
host_pps = 50

[[group.limit]]
match = {{ protocol = "udp", source_ports = [53, 123] }}
pps = 50
"""


def test_hosts_and_kinds_are_flagged_and_banned_by_their_own_limits(up, tmp_path, log):  # noqa: F811
    flows = (
        (lambda i: udp(f"198.18.{2 + i % 13}.{i % 251}", 443), 600),
        (lambda i: udp("198.18.0.7", 443), 600),
        (lambda i: udp("198.18.1.1", 443), 600),
        (lambda i: udp(f"2001:db8:0:7::{i:x}", 443), 600),
        (lambda i: tcp("198.18.16.7", 999, SYN), 150),
        (lambda i: tcp("198.18.16.8", 999, ACK), 150),
        (lambda i: udp(f"198.18.16.{100 + i % 100}", 123), 150),
    )
    packets = [packet for make, per_second in flows for packet in stream(make, per_second, 0, 40)]
    rules = log.rules("window_ms = 200\npps = 20000\nhost_pps = 200\nhost_v6_length = 64", "linger_ms = 3000", GROUPS)
    capture = write_pcap(tmp_path / "in.pcap", packets)
    cluster = up("--aggregators", 1, "--pcap", capture, rules=rules, prefixes=[NET, OTHER_NET, NET_V6])
    expected = {
        ("198.18.0.7/32", "default", True, None),
        ("2001:db8:0:7::/64", "default", True, None),
        ("198.18.16.7/32", "acme", True, "tcp flags S"),
        (OTHER_NET, "acme", False, "udp from 53,123"),
    }

    def flagged(replica):
        return {(it["prefix"], it["rule"], it["host"], it["match"]) for it in replica.alerts()}

    def banned():
        return {ban["prefix"] for ban in cluster.replicas[0].get("/v1/bans")["bans"]}

    def kinds(prefix):
        return next(it["kinds"] for it in cluster.replicas[0].alerts() if it["prefix"] == prefix)

    eventually(lambda: all(flagged(replica) == expected for replica in cluster.replicas))
    eventually(lambda: banned() == {"198.18.0.7/32", "2001:db8:0:7::/64", "198.18.16.7/32"})
    assert [(it["source_port"], it["share"]) for it in eventually(kinds, OTHER_NET)] == [(123, 1)]
    assert "acme, host, tcp flags S" in cluster.run("alerts").stdout
    assert 'prefix="198.18.0.7/32",rule="default, host"' in cluster.replicas[1].get("/metrics")

    (tmp_path / "rules.toml").write_text(rules.replace("host_pps = 200", "host_pps = 2000"))
    cluster.run("reload")
    eventually(lambda: banned() == {"198.18.16.7/32"})
    assert set(log.named()) <= {"198.18.0.7", "2001:db8:0:7::/64", "198.18.16.7"}
    assert "198.18.16.7" not in log.named("unban")
    assert flagged(cluster.replicas[2]) == expected


def test_a_publish_flags_a_single_host_and_is_otherwise_reported(up):
    host = "198.18.0.7/32"
    replica = up(replicas=1, rules="version = 1\n[detect]\nhost_pps = 1000\n", prefixes=[NET, host]).replicas[0]

    def flood(prefix):
        return replica.publish({prefix: (10**6, 10**4)})

    eventually(lambda: flood(host) and replica.alerts())
    eventually(lambda: flood(NET) and "host_limits" in replica.get("/v1/status")["detection"]["causes"])
    assert {(alert["prefix"], alert["host"]) for alert in replica.alerts()} == {(host, True)}
