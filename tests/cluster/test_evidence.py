"""Whom a cluster bans: traffic that must get its victim banned, and traffic that is meant to get others banned."""

import json
import random
import signal
import socket
import struct
import threading
import time
from contextlib import ExitStack, contextmanager
from ipaddress import ip_address

import pytest
from bgp import Speaker
from harness import eventually, router_tables, sflow_datagram
from packets import ACK, SYN, Agent, ethernet, ip_packet, stream, tcp, udp, write_pcap
from test_keys import paused

NET, VICTIM, NEIGHBOUR = "198.18.7.0/24", "198.18.7.7", "198.18.7.8"
# A flood here ends each test. Once it is banned, whatever came before it has been judged.
LAST_NET, LAST = "198.18.9.0/24", "198.18.9.9"


class Log:
    """The actions file."""

    def __init__(self, path):
        self.path = path

    def rules(self, limits, actions="", more=""):
        return f'version = 1\n[detect]\n{limits}\n[actions]\njson_lines = "{self.path}"\n{actions}\n{more}'

    def lines(self):
        text = self.path.read_text() if self.path.exists() else ""
        return [json.loads(line) for line in text.split("\n")[:-1]]

    def named(self, action="ban"):
        return [line["prefix"].removesuffix("/32") for line in self.lines() if line["action"] == action]

    def banned_before_last(self):
        eventually(lambda: LAST in self.named())
        return sorted(set(self.named()) - {LAST})


@pytest.fixture
def log(tmp_path):
    return Log(tmp_path / "actions.jsonl")


def bulk(destination, source):
    """A TCP segment of 1,400 bytes."""
    return ip_packet(destination, 6, struct.pack("!2H8x2B1366x", 443, 5000, 0x50, ACK), source=source)


def host(number):
    return f"198.18.7.{number % 256}"


def replay(up, tmp_path, packets, rules, last_per_s=10_000, **more):
    end = max(seconds for seconds, _ in packets) + 0.5
    packets += stream(lambda i: udp(LAST, 123, source=i), last_per_s, end, end + 1.5)
    more = {"replicas": 4, "prefixes": [NET, LAST_NET], **more}
    return up("--pcap", write_pcap(tmp_path / "in.pcap", packets), rules=rules, **more)


def flagged(cluster):
    return {alert["prefix"] for alert in cluster.replicas[-1].alerts()}


def problems(replica):
    return " ".join(replica.get("/v1/status")["problems"])


def calm(flows, per_s=50):
    """Ends an exporter's floods. One that fell silent would leave their bans unconfirmed."""
    flows.clear()
    flows[to(LAST)] = per_s


def misdirect(cluster, replica, others):
    """Restarts the replica, which then looks for the others on 127.0.0.3, and returns their ports."""
    text, ports = cluster.file.read_text(), [int(other.url.rpartition(":")[2]) for other in others]
    for port in ports:
        text = text.replace(f'http = "127.0.0.1:{port}"', f'http = "127.0.0.3:{port}"')
    own = cluster.dir / "own.toml"
    own.write_text(text)
    replica.argv = [own if it == str(cluster.file) else it for it in replica.argv]
    replica.restart()
    return ports


class Exporter:
    """Sends sFlow to one replica, which takes the sender's own port on another loopback address."""

    def __init__(self, cluster, replica, hold_ms=4):
        self.agent = Agent(1 + replica)
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind(("127.0.0.1", 0))
        self.collector = ("127.0.0.2", self.socket.getsockname()[1])
        source = router_tables(replica, self.collector, agent=f"127.0.0.{1 + replica}", timeout_ms=hold_ms)
        cluster.file.write_text(cluster.file.read_text() + source)

    def send(self, datagram):
        self.socket.sendto(self.agent.stamp(datagram), self.collector)

    @contextmanager
    def running(self, flows, rate, every_s=0.004, encode=None):
        """`flows` maps a function that makes a packet to its packets a second. It may be changed meanwhile."""
        stop, chance = threading.Event(), random.Random(1)
        encode = encode or (lambda packets: sflow_datagram([ethernet(packet) for packet in packets], rate))

        def run():
            due = time.monotonic()
            while not stop.wait((due := due + every_s) - time.monotonic()):
                packets = []
                for make, per_s in list(flows.items()):
                    left = every_s
                    while (left := left - chance.expovariate(per_s / rate)) > 0:
                        packets.append(make(chance.randrange(2**15)))
                for first in range(0, len(packets), 8):
                    self.send(encode(packets[first : first + 8]))

        thread = threading.Thread(target=run)
        thread.start()
        try:
            yield
        finally:
            stop.set()
            thread.join()


@pytest.fixture
def exporting(up):
    """Starts a cluster with an exporter at each of the replicas `at`."""
    exporters = []

    def start(rules, at=(3,), holds_ms=(4, 4, 4, 4)):
        cluster = up(replicas=4, prefixes=[NET, LAST_NET], rules=rules)
        exporters.extend(Exporter(cluster, *each) for each in zip(at, holds_ms))
        for replica in cluster.replicas:
            replica.restart()
        return cluster, *exporters

    yield start
    for exporter in exporters:
        exporter.socket.close()


def to(address):
    return lambda i: udp(address, 123, source=i)


def test_a_neighbour_with_most_of_the_bytes_is_not_banned_with_the_victim(up, tmp_path, log):
    packets = stream(lambda i: bulk(NEIGHBOUR, i), 700, 0, 4)
    packets += stream(lambda i: tcp(VICTIM, 1024 + i, SYN, source=i), 6000, 1, 3.5)
    replay(up, tmp_path, packets, log.rules("pps = 2000\nmbps = 12"))
    assert log.banned_before_last() == [VICTIM]
    assert [victim["address"] for victim in log.lines()[0]["alert"]["victims"]] == [VICTIM]


def test_bursts_and_a_spread_flood_are_flagged_and_not_banned(up, tmp_path, log):
    nets = [NET, "198.18.1.0/24", "198.18.2.1/32", LAST_NET]
    packets = stream(lambda i: udp(host(i), 123, source=i), 6000, 0, 7)
    for address in ("198.18.1.1", "198.18.2.1"):
        packets += stream(lambda i: bulk(address, 1), 100_000, 1, 1.003)
    cluster = replay(up, tmp_path, packets, log.rules("pps = 2000\nmbps = 100"), prefixes=nets)
    eventually(lambda: f"{NET} is flagged, but nothing is banned" in problems(cluster.replicas[0]))
    assert log.banned_before_last() == []
    assert flagged(cluster) == set(nets)


def test_status_says_why_a_host_that_gets_only_bursts_is_not_banned(up, tmp_path, log):
    packets = [it for at in range(60) for it in stream(lambda i: udp(VICTIM, 123, source=i), 5000, at, at + 0.1)]
    cluster = up(
        "--pcap",
        write_pcap(tmp_path / "in.pcap", packets),
        replicas=1,
        prefixes=[NET],
        rules=log.rules("host_pps = 1000\nhold_ms = 2000"),
    )
    eventually(lambda: f"{VICTIM}/32 is flagged, but nothing is banned" in problems(cluster.replicas[0]))


def test_quiet_traffic_that_tips_a_long_window_over_is_not_banned(up, tmp_path, log):
    packets = stream(to(VICTIM), 8000, 0, 1) + stream(lambda i: udp(host(i), 443, source=i), 1000, 0, 4)
    cluster = replay(up, tmp_path, packets, log.rules("pps = 2000\nwindow_ms = 5000"), last_per_s=20_000)
    assert log.banned_before_last() == []
    assert NET in flagged(cluster)


def test_a_prefix_is_banned_where_a_rule_asks_unless_that_would_cover_what_it_may_not(up, tmp_path, log):
    nets = [f"198.18.{n}.0/24" for n in (1, 2, 3, 4)] + ["198.18.2.50/32", "198.18.16.0/20", LAST_NET]
    packets = []
    for n in (1, 2, 3, 4):
        packets += stream(lambda i: udp(f"198.18.{n}.{i % 256}", 123, source=i), 4000, 0, 3)
    packets += stream(lambda i: udp(f"198.18.{16 + i % 16}.{i % 251}", 123, source=i), 4000, 0, 3)
    packets += stream(to("198.18.20.7"), 6000, 1.5, 3) + stream(to("198.18.4.7"), 6000, 1.5, 3)
    groups = '[[group]]\nname = "no"\nprefixes = ["198.18.3.0/24"]\nban_unit = "host"\n'
    groups += '[[group]]\nname = "never"\nprefixes = ["198.18.4.0/24"]\nalert_only = true\n'
    limits = 'pps = 1000\nban_unit = "prefix"\nallow = ["198.18.2.50"]'
    cluster = replay(up, tmp_path, packets, log.rules(limits, more=groups), prefixes=nets)
    eventually(lambda: LAST_NET in log.named())
    assert sorted(log.named()) == ["198.18.1.0/24", "198.18.20.7", LAST_NET]
    assert flagged(cluster) == set(nets) - {"198.18.2.50/32"}
    assert "alert_only" in cluster.run("ban", "198.18.4.7", status=1).stderr


def test_one_victim_is_let_go_while_the_flood_on_another_keeps_their_alert_up(up, tmp_path, log):
    packets = stream(to(VICTIM), 5000, 0, 1.5) + stream(to(NEIGHBOUR), 2000, 0, 40)
    cluster = replay(up, tmp_path, packets, log.rules("pps = 500", "linger_ms = 1500"), last_per_s=1)
    assert eventually(log.named, "unban") == [VICTIM]
    assert sorted(log.named()) == [VICTIM, NEIGHBOUR]
    assert cluster.replicas[0].alerts()[0]["active"]


def test_allowing_an_address_lifts_its_ban_and_a_raised_limit_holds_for_a_running_alert(up, tmp_path, log):
    packets = stream(to(VICTIM), 3000, 0, 60) + stream(to("198.18.9.1"), 2000, 0, 60)
    limits, linger = "pps = 500\nhold_ms = 60000", "linger_ms = 1500"
    cluster = up(
        *("--pcap", write_pcap(tmp_path / "in.pcap", packets)),
        prefixes=[NET, LAST_NET, "198.18.9.1/32"],
        rules=log.rules(limits, linger),
    )
    eventually(lambda: len(log.named()) == 2)
    (tmp_path / "rules.toml").write_text(log.rules(limits + '\nallow = ["198.18.9.1"]', linger))
    cluster.run("reload")
    assert eventually(log.named, "unban") == ["198.18.9.1"]
    (tmp_path / "rules.toml").write_text(log.rules("pps = 5000\nhold_ms = 60000", linger))
    cluster.run("reload")
    eventually(lambda: VICTIM in log.named("unban"))


def test_a_backlog_at_a_paused_ingress_or_actor_is_no_flood(up, tmp_path, log):
    # The spread flood keeps the alert up, and one source puts all of the neighbour's traffic on one ingress.
    packets = stream(lambda i: udp(host(128 + i % 100), 123, source=i), 2000, 0, 9)
    packets += stream(lambda i: udp(NEIGHBOUR, 443), 900, 0, 9)
    cluster = replay(up, tmp_path, packets, log.rules("pps = 1000"), replicas=3)
    eventually(flagged, cluster)
    for replica in cluster.replicas:
        replica.pause()
        time.sleep(2)
        replica.send(signal.SIGCONT)
    assert log.banned_before_last() == []


@pytest.mark.parametrize("aggregators", [0, 3])
def test_counts_with_no_packets_ban_one_address_or_a_prefix_that_may_be_banned(up, log, aggregators):
    nets = [NET, "198.18.1.0/24", "198.18.2.1/32", "198.18.2.2/32"]
    group = '[[group]]\nname = "whole"\nprefixes = ["198.18.1.0/24"]\nban_unit = "prefix"\n'
    cluster = up("--aggregators", aggregators, prefixes=nets, rules=log.rules("pps = 1000", more=group))
    replica = cluster.replicas[2]
    replica.save({nets[3]: (90_000, 900)})
    eventually(lambda: replica.save(dict.fromkeys(nets[:3], (50_000, 500))) and len(log.named()) >= 2)
    time.sleep(1)
    assert sorted(log.named()) == ["198.18.1.0/24", "198.18.2.1"]
    assert flagged(cluster) == set(nets)


def test_sflow_bans_the_victim_and_not_the_prefix_that_is_busy_around_it(exporting, log):
    cluster, exporter = exporting(log.rules("pps = 100000"))
    flows = {lambda i: udp(host(i), 443, source=i): 70_000}
    with exporter.running(flows, 4096):
        time.sleep(2)
        flows[to(VICTIM)] = 200_000
        eventually(log.named)
        flows[to(LAST)] = 1_000_000
        assert log.banned_before_last() == [VICTIM]


def test_samples_that_an_exporter_sends_in_batches_are_no_flood(exporting, log):
    cluster, prompt, batching = exporting(log.rules("pps = 20000"), at=(2, 3), holds_ms=(4, 2000))
    flows = {to(VICTIM): 100_000}
    # Each batch has 1.6 s of the limit for the neighbour.
    with prompt.running(flows, 256), batching.running({to(NEIGHBOUR): 16_000}, 64, every_s=2):
        eventually(log.named)
        eventually(lambda: cluster.replicas[3].metric("traffic_matched_packets") > 80_000)
        flows[to(LAST)] = 100_000
        assert log.banned_before_last() == [VICTIM]


def test_the_other_ingresses_prove_the_victim_while_one_does_not_answer(exporting, log):
    cluster, near, far = exporting(log.rules("pps = 10000"), at=(2, 3))
    ports = misdirect(cluster, cluster.replicas[3], cluster.replicas[:3])
    flows = {to(NEIGHBOUR): 5000}
    with ExitStack() as sockets:
        # They take calls and never answer, as behind a firewall that drops.
        for port in ports:
            sockets.enter_context(socket.create_server(("127.0.0.3", port)))
        with far.running({to(VICTIM): 2_000_000}, 1024), near.running(flows, 256):
            eventually(lambda: "no samples come from replica 3" in problems(cluster.replicas[0]))
            assert log.named() == []
            flows[to(VICTIM)] = 100_000
            assert eventually(log.named) == [VICTIM]
            # The silent ingress may have other victims, so a ban does not end the problem.
            time.sleep(1)
            eventually(lambda: "no samples come from replica 3" in problems(cluster.replicas[0]))


def parsed_records(packets, rate=4096):
    """sFlow whose samples have the fields of an IPv4 packet, and no header."""

    def sample(packet):
        record = struct.pack(
            "!2I8s4I", len(packet), packet[9], packet[12:20], *struct.unpack("!2H", packet[20:24]), 0, 0
        )
        body = struct.pack("!10I", 0, 0, rate, 0, 0, 0, 0, 1, 3, len(record)) + record
        return struct.pack("!2I", 1, len(body)) + body

    head = struct.pack("!7I", 5, 1, int(ip_address("127.0.0.1")), 0, 0, 0, len(packets))
    return head + b"".join(map(sample, packets))


def test_a_sparsely_sampled_flood_is_one_attack_of_a_known_kind(exporting, log):
    # Such a short hold ends the alert between one proof and the next.
    cluster, exporter = exporting(log.rules("pps = 50000\nhold_ms = 20", "linger_ms = 4000"))
    replica = cluster.replicas[0]
    flows = {to(VICTIM): 200_000}
    with exporter.running(flows, 4096, encode=parsed_records):
        eventually(log.named)
        time.sleep(8)
        assert (log.named(), log.named("unban")) == ([VICTIM], [])
        calm(flows, 25_000)
        eventually(log.named, "unban")
    (attack,) = eventually(lambda: [it for it in replica.get("/v1/attacks")["attacks"] if not it["active"]])
    assert attack["duration_ms"] > 7000
    assert (attack["kinds"][0]["protocol"], attack["kinds"][0]["source_port"]) == ("udp", 123)


def test_a_script_is_told_the_victims_own_rate(up, tmp_path, log):
    script = tmp_path / "notify"
    script.write_text(f'#!/bin/sh\necho "$@" >> {tmp_path}/told\n')
    script.chmod(0o755)
    # One source, so that the rate does not depend on whether the replicas start the capture together.
    packets = stream(lambda i: udp(VICTIM, 123), 12_000, 1, 3) + stream(to(NEIGHBOUR), 1500, 0, 3)
    replay(up, tmp_path, packets, log.rules("pps = 2000", more=f'[actions.script]\npath = "{script}"\n'))
    address, _, rate, verb = eventually(
        lambda: (tmp_path / "told").exists() and (tmp_path / "told").read_text().split()
    )[:4]
    assert (address, verb, int(rate)) == (VICTIM, "ban", pytest.approx(12_000, rel=0.2))


def test_each_of_two_floods_on_one_victim_gets_a_filter(up, tmp_path, log):
    speaker = Speaker(tmp_path / "exabgp.in")
    # By bits the SYNs are next to nothing, and the victim's clients are more than they.
    packets = stream(lambda i: ip_packet(VICTIM, 17, struct.pack("!4H440x", 123, 9, 448, 0), source=i), 10_000, 0, 3)
    packets += stream(lambda i: tcp(VICTIM, 1024 + i, SYN, source=i), 3000, 0, 3)
    packets += stream(lambda i: bulk(VICTIM, i), 200, 0, 3)
    routes = f'[actions.exabgp]\npipe = "{speaker.path}"\nflowspec = true\n'
    cluster = replay(up, tmp_path, packets, log.rules("pps = 1000\nmbps = 5", more=routes))
    assert log.banned_before_last() == [VICTIM]

    def filters():
        ban = cluster.replicas[3].get("/v1/bans")["bans"][0]
        return not ban["blackholed"] and {(it["protocol"], it["source_port"], it["tcp_flags"]) for it in ban["filters"]}

    eventually(lambda: filters() == {("udp", 123, None), ("tcp", None, "S")})
    speaker.close()


def test_an_address_with_a_higher_limit_is_not_banned_for_an_ingress_that_lacks_its_prefix(exporting, tmp_path, log):
    cluster, exporter = exporting(log.rules("pps = 10000"))
    ingress = cluster.replicas[3]
    # It keeps the prefixes that it has, while the actors get one of the neighbour's own.
    ingress.stop(signal.SIGTERM)
    cluster.run("prefixes", "add", NEIGHBOUR)
    group = f'[[group]]\nname = "large"\nprefixes = ["{NEIGHBOUR}"]\npps = 1000000\n'
    (tmp_path / "rules.toml").write_text(log.rules("pps = 10000", more=group))
    for actor in cluster.replicas[:3]:
        actor.restart()
    flows = {to(NEIGHBOUR): 100_000}
    eventually(lambda: cluster.replicas[0].get("/v1/bans")["fresh"])
    with paused(cluster.witnesses), exporter.running(flows, 256):
        with paused(cluster.replicas[:3]):  # They would lend it the prefix.
            ingress.start()
            eventually(ingress.get, "/v1/status")
        eventually(lambda: NET in [alert["prefix"] for alert in cluster.replicas[0].alerts()])
        time.sleep(1)
        flows[to(LAST)] = 100_000
        assert log.banned_before_last() == []
