"""Who is attacked and with what, bans by hand, and the history of attacks."""

import json
import signal
import socket
import time

import pytest
from harness import A, eventually, router_tables, sflow_datagram
from packets import SYN, ethernet, read_pcap, stream, tcp, udp, write_pcap
from test_captures import DATA, needs_data
from test_evidence import misdirect
from test_rules import Speaker, rules

WIDE, V6 = "198.18.0.0/16", "2001:db8::/32"
VICTIM, NEIGHBOUR, VICTIM_V6 = "198.18.7.7", "198.18.7.8", "2001:db8:5::7"


def acting(speaker, more=""):
    return rules(f'[actions]\n{more}\n[actions.exabgp]\npipe = "{speaker.path}"\n')


def kind(protocol, source_port=None, tcp_flags=None, fragment=False):
    return {"protocol": protocol, "source_port": source_port, "tcp_flags": tcp_flags, "fragment": fragment}


def largest(alert):
    """The first victim's address, and the first kind."""
    assert alert["victims"] and alert["kinds"]
    return alert["victims"][0]["address"], {name: value for name, value in alert["kinds"][0].items() if name != "share"}


def named(replica):
    return {alert["prefix"]: largest(alert) for alert in replica.alerts()}


def first_sources(replica):
    return {alert["prefix"]: [source["prefix"] for source in alert["sources"][:1]] for alert in replica.alerts()}


def download(replica, path):
    connection = replica.connect()
    connection.request("GET", path, headers={"Authorization": f"Bearer {replica.token}"})
    body = connection.getresponse().read()
    connection.close()
    return body


@pytest.mark.parametrize("aggregators", [0, 3])
def test_every_replica_names_the_victims_and_only_they_are_blackholed(up, tmp_path, aggregators):
    speaker, log = Speaker(tmp_path / "exabgp.in"), tmp_path / "actions.jsonl"
    # The first flood has one source, so only one ingress sees it.
    packets = stream(lambda i: udp(VICTIM, 123), 10_000, 1, 3)
    packets += stream(lambda i: tcp(VICTIM_V6, 1024 + i, SYN, source=i), 10_000, 1, 3)
    packets += stream(lambda i: udp(NEIGHBOUR, 443, source=i), 800, 0, 6)
    cluster = up(
        *("--pcap", write_pcap(tmp_path / "in.pcap", packets), "--aggregators", aggregators),
        replicas=5,
        prefixes=[WIDE, V6],
        rules=acting(speaker, f'linger_ms = 500\njson_lines = "{log}"'),
    )
    expected = {WIDE: (VICTIM, kind("udp", 123)), V6: (VICTIM_V6, kind("tcp", tcp_flags="S"))}
    for node in cluster.replicas + cluster.aggregators:
        eventually(lambda: named(node) == expected)
    assert VICTIM_V6 in cluster.run("alerts").stdout
    eventually(lambda: first_sources(cluster.replicas[4]) == {WIDE: ["10.0.0.1/32"], V6: ["fd00::/48"]})
    sample = read_pcap(download(cluster.replicas[4], f"/v1/sample?prefix={WIDE}"))
    assert 20 < len(sample) <= 500 and sample.count(udp(VICTIM, 123)) > len(sample) / 2

    eventually(lambda: len(speaker.commands()) == 4)
    hosts = [f"{VICTIM}/32", f"{VICTIM_V6}/128"]
    assert sorted(speaker.commands()) == [(verb, host) for verb in ("announce", "withdraw") for host in hosts]
    bans = [line for line in map(json.loads, log.read_text().splitlines()) if line["action"] == "ban"]
    assert sorted((ban["prefix"], largest(ban["alert"])) for ban in bans) == list(zip(hosts, expected.values()))
    assert named(cluster.replicas[4]) == expected


@pytest.fixture
def exporter():
    """Its port is the test's on 127.0.0.1, so a replica can take the same one on another loopback address."""
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
        sender.bind(("127.0.0.1", 0))
        sender.connect(("127.0.0.2", sender.getsockname()[1]))
        yield sender


def listen_at_last_replica(cluster, exporter):
    source = router_tables(3, exporter.getpeername(), timeout_ms=0)
    cluster.file.write_text(cluster.file.read_text() + source)
    for replica in cluster.replicas:
        replica.restart()


def export_flood(exporter):
    frames = [ethernet(udp(VICTIM, 53, fragment=100))] * 7 + [ethernet(udp(NEIGHBOUR, 443))]
    for _ in range(10):
        exporter.send(sflow_datagram(frames, 10))
        time.sleep(0.005)


def test_sflow_names_the_victim_while_the_first_actor_is_dead(up, exporter):
    cluster = up(replicas=4, prefixes=[WIDE], rules=rules())
    listen_at_last_replica(cluster, exporter)
    cluster.replicas[0].stop()
    expected = {WIDE: (VICTIM, kind("udp", fragment=True))}
    eventually(lambda: export_flood(exporter) or named(cluster.replicas[2]) == expected)


def test_no_neighbour_is_blackholed_for_an_ingress_that_gives_no_samples(up, tmp_path, exporter):
    speaker = Speaker(tmp_path / "exabgp.in")
    cluster = up(replicas=4, prefixes=["198.18.7.0/24"], rules=acting(speaker).replace("= 200\n", "= 5000\n"))
    listen_at_last_replica(cluster, exporter)
    misdirect(cluster, cluster.replicas[3], cluster.replicas[:3])

    def is_reported():
        export_flood(exporter)
        return "no samples come from replica 3" in " ".join(cluster.replicas[0].get("/v1/status")["problems"])

    eventually(is_reported)
    assert speaker.commands() == []
    eventually(lambda: "(an ingress is missing)" in cluster.run("attacks").stdout)
    for attack in cluster.replicas[0].get("/v1/attacks")["attacks"]:
        assert attack["victims"] == []
    assert "Lacks samples of  replica 3" in cluster.run("attacks", "--full").stdout


def test_counts_with_no_packets_name_no_victim_and_the_prefix_is_blackholed_if_a_rule_asks(up, tmp_path):
    speaker = Speaker(tmp_path / "exabgp.in")
    capture = write_pcap(tmp_path / "in.pcap", stream(lambda i: udp("192.0.2.9", 443, source=i), 10, 0, 20))
    replica = up(
        "--pcap", capture, rules=acting(speaker).replace("[actions]", 'ban_unit = "prefix"\n[actions]')
    ).replicas[1]
    assert eventually(lambda: replica.save({A: (10**7, 10**5)}) and speaker.commands()) == [("announce", A)]
    assert replica.alerts()[0]["victims"] == []


# Each kind's share of the whole file's packets, by TShark 4.0. The first two files were cut before the TCP flags.
REAL_ATTACKS = {
    "amp.TCP.reflection.SYNACK.snap42.pcap": ("10.10.10.10", [(kind("tcp", 80), 0.838), (kind("tcp", 443), 0.122)]),
    "amp.UDP.bacnet.IOT.37810.snap42.pcapng": ("10.10.10.1", [(kind("udp", 47808), 0.7), (kind("udp", 37810), 0.247)]),
    "amp.UDP.isakmp.pcap": ("10.10.10.10", [(kind("udp", 4500), 1)]),
    "pkt.TCP.synflood.spoofed.pcap": ("10.10.10.10", [(kind("tcp", tcp_flags="S"), 1)]),
}


@needs_data
@pytest.mark.parametrize("name", REAL_ATTACKS)
def test_a_real_attack_is_described_as_tshark_describes_it(up, name):
    victim, kinds = REAL_ATTACKS[name]
    cluster = up("--pcap", DATA / "ddos" / name, "--threshold-pps", 5000, replicas=4, prefixes=["10.10.0.0/16"])

    def is_described():
        alert = cluster.replicas[3].alerts()[0]
        assert alert["victims"] == [{"address": victim, "share": 1}]
        assert alert["kinds"][: len(kinds)] == [{**it, "share": pytest.approx(share, abs=0.07)} for it, share in kinds]
        return True

    eventually(cluster.replicas[3].alerts)
    eventually(is_described)


def test_the_history_has_each_attack_once_after_a_restart_of_everything(up, tmp_path):
    speaker = Speaker(tmp_path / "exabgp.in")
    packets = stream(lambda i: udp(VICTIM, 123, source=i), 5000, 0, 2)
    packets += stream(lambda i: udp(VICTIM, 123, source=i), 20_000, 1, 1.5)
    packets += stream(lambda i: udp(VICTIM_V6, 53, source=i), 5000, 4, 5)
    start = dict(replicas=4, prefixes=[WIDE, V6], rules=acting(speaker).replace("hold_ms = 200", "hold_ms = 500"))
    cluster = up("--pcap", write_pcap(tmp_path / "in.pcap", packets), **start)
    first, *_, last = cluster.replicas
    # On a slow host the second attack may have begun by the time that every actor has closed the first.
    eventually(lambda: [attack["active"] for attack in last.get("/v1/attacks")["attacks"]][-1:] == [False])
    first.stop()
    eventually(lambda: [attack["active"] for attack in last.get("/v1/attacks")["attacks"]] == [False, False])
    cluster.stop(signal.SIGKILL)
    eventually(lambda: all(node.refuses() for node in cluster.nodes))
    with open(first.data_dir / "attacks", "a") as history:
        history.write('{"version":1,"ser')

    cluster = up(**start)
    newer, older = json.loads(cluster.run("attacks", "--json").stdout)["attacks"]
    assert (largest(older), largest(newer)) == ((VICTIM, kind("udp", 123)), (VICTIM_V6, kind("udp", 53)))
    assert older["peak"]["packets_per_s"] == pytest.approx(25_000, rel=0.15)
    assert older["duration_ms"] == pytest.approx(2000, abs=500)
    assert [(it["action"], it["prefix"]) for it in older["actions"]] == [
        (action, f"{VICTIM}/32") for action in ("ban", "blackhole")
    ]
    assert "udp from port 53" in cluster.run("attacks").stdout
    assert len(cluster.replicas[3].get("/v1/attacks?count=1")["attacks"]) == 1
