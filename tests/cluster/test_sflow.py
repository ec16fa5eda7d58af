"""Routers whose sFlow comes late, or goes to a replica that cannot save."""

import socket
import struct
import threading
import time
from contextlib import contextmanager

import pytest
from harness import eventually, exporter_table, router_tables, run
from packets import ethernet, udp

NET, HOST, LAST_NET, LAST = "198.18.7.0/24", "198.18.7.7", "198.18.9.0/24", "198.18.9.9"
LIMIT, SAMPLING, EVERY_MS = 1_000_000, 256, 2


class Router:
    """Numbers its datagrams and samples, and stamps them with its uptime. With no grain it has no clock."""

    def __init__(self, agent, collectors, grain_ms=1, sender="127.0.0.1", older_ms=86_400_000, port=1):
        self.agent, self.collectors, self.grain_ms = agent, collectors, grain_ms
        self.sender, self.older_ms, self.port = sender, older_ms, port
        self.datagrams = self.samples = 0

    def datagram(self, ms, host, count):
        body = b""
        for _ in range(count):
            self.samples += 1
            frame = ethernet(udp(host, 123))
            record = struct.pack("!4I84s", 1, len(frame) + 4, 4, len(frame), frame)
            head = struct.pack(
                "!10I", self.samples, self.port, SAMPLING, self.samples * SAMPLING, 0, self.port, 2, 1, 1, len(record)
            )
            body += struct.pack("!2I", 1, len(head) + len(record)) + head + record
        self.datagrams += 1
        stamps = (self.datagrams, self.older_ms + ms - ms % self.grain_ms) if self.grain_ms else (0, 0)
        return struct.pack("!7I", 5, 1, self.agent, 0, *stamps, count) + body

    def play(self, host, share, length_ms, path=lambda ms: ms, stop=None):
        """Traffic at `share` of the limit. `path` gives the time of arrival for each time of sending."""
        start, per_ms = time.monotonic(), share * LIMIT / SAMPLING / 1000
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as out:
            out.bind((self.sender, 0))
            for ms in range(EVERY_MS, length_ms, EVERY_MS):
                datagram = self.datagram(int(start * 1000) + ms, host, int(ms * per_ms) - int((ms - EVERY_MS) * per_ms))
                time.sleep(max(0, start + path(ms) / 1000 - time.monotonic()))
                for collector in self.collectors:
                    out.sendto(datagram, collector)
                if stop and stop.is_set():
                    return

    @contextmanager
    def playing(self, host, share):
        stop = threading.Event()
        thread = threading.Thread(target=self.play, args=(host, share, 600_000), kwargs={"stop": stop})
        thread.start()
        try:
            yield
        finally:
            stop.set()
            thread.join()


@pytest.fixture
def collecting(up, tmp_path):
    """Starts three replicas that take sFlow and ban, and gives their addresses.

    Each owns the router whose agent is its id plus 1, and the first of those has no timeout.
    """
    rules = f'version = 1\n[detect]\npps = {LIMIT}\n[actions]\njson_lines = "{tmp_path}/actions"\n'
    cluster = up(replicas=3, prefixes=[NET, LAST_NET], rules=rules)
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as holder:
        holder.bind(("127.0.0.1", 0))
        collectors = [(f"127.0.0.{2 + id}", holder.getsockname()[1]) for id in range(3)]
        tables = exporter_table(2, source="127.0.0.9", sampling=SAMPLING, timeout_ms=0)
        for id, collector in enumerate(collectors):
            timeout = {"timeout_ms": 0} if id > 0 else {}
            tables += router_tables(id, collector, agent=f"0.0.0.{id + 1}", sampling=SAMPLING, **timeout)
        cluster.file.write_text(cluster.file.read_text() + tables)
        for replica in cluster.replicas:
            replica.restart()
        yield cluster, collectors


def flagged(replica):
    return {alert["prefix"] for alert in replica.alerts()}


def banned_before_a_real_flood(cluster, router):
    def bans():
        return {ban["prefix"] for ban in cluster.replicas[0].get("/v1/bans")["bans"]}

    with router.playing(LAST, 3):
        eventually(lambda: f"{LAST}/32" in bans())
    return bans() - {f"{LAST}/32"}


def at_half_speed(ms):
    return ms if ms < 2500 else 2 * ms - 2500 if ms < 4500 else max(ms, 6500 + (ms - 4500) / 30)


def held_for_a_second(ms):
    return ms if ms < 2500 else max(ms, 3500 + (ms - 2500) / 10)


def held_from_the_start(ms):
    return max(ms, 3000 + ms / 10)


@pytest.mark.parametrize(
    "share, path, grain_ms",
    [(0.7, at_half_speed, 1), (0.3, held_for_a_second, 1), (0.7, held_from_the_start, 1), (0.3, at_half_speed, 1000)],
)
def test_a_backlog_is_counted_and_neither_flagged_nor_banned(collecting, share, path, grain_ms):
    cluster, collectors = collecting
    router = Router(3, collectors[2:], grain_ms)
    router.play(HOST, share, 7500, path)
    sent = router.samples * SAMPLING
    assert banned_before_a_real_flood(cluster, router) == set()
    assert flagged(cluster.replicas[0]) == {LAST_NET}
    assert cluster.replicas[2].metric("traffic_dropped") > 0 or cluster.replicas[0].totals([NET])[NET][1] == sent


@pytest.mark.parametrize("grain_ms", [None, 2**31], ids=["no uptime", "a stuck uptime"])
def test_a_sender_with_no_clock_enters_only_the_totals_unless_a_timeout_is_declared(collecting, grain_ms):
    cluster, collectors = collecting
    router = Router(1, collectors[:1], grain_ms)
    with router.playing(HOST, 3):
        eventually(lambda: "sflow_no_uptime" in status(cluster, 0)["detection"]["causes"])
        time.sleep(1)
    assert banned_before_a_real_flood(cluster, Router(3, collectors[2:], grain_ms)) == set()
    assert flagged(cluster.replicas[0]) == {LAST_NET}
    assert cluster.replicas[0].metric("traffic_dropped") > 0 or counted(cluster) == router.samples


def test_by_default_a_batch_of_a_second_is_no_flood_and_a_flood_is_banned(collecting):
    cluster, collectors = collecting
    router = Router(1, collectors[:1])
    stamped_when_taken = router.datagram
    router.datagram = lambda _, *rest: stamped_when_taken(int(time.monotonic() * 1000), *rest)
    router.play(HOST, 0.5, 3600, lambda ms: ms - ms % 900 + 900 + ms % 900 / 10)
    assert banned_before_a_real_flood(cluster, router) == set()
    assert flagged(cluster.replicas[0]) == {LAST_NET}


def status(cluster, id):
    return cluster.replicas[id].get("/v1/status")


def counted(cluster):
    return cluster.replicas[0].totals([NET])[NET][1] // SAMPLING


def test_routers_with_one_agent_address_at_two_replicas_add_up(collecting):
    cluster, collectors = collecting
    first, second = Router(2, collectors[1:2]), Router(2, collectors[2:], sender="127.0.0.9", older_ms=60_000)
    with first.playing(HOST, 0.8), second.playing(HOST, 0.8):
        eventually(lambda: cluster.replicas[0].get("/v1/bans")["bans"])
    assert cluster.replicas[2].metric("sflow_duplicates") == 0


def test_a_replica_that_restarts_with_no_witness_still_counts_old_and_added_prefixes(collecting):
    cluster, collectors = collecting
    router = Router(3, collectors[2:])
    cluster.run("prefixes", "add", "198.18.8.0/24")
    for witness in cluster.witnesses:
        witness.stop()
    cluster.replicas[2].stop()
    cluster.replicas[2].start()
    for host, net in ((HOST, NET), ("198.18.8.1", "198.18.8.0/24")):
        with router.playing(host, 3):
            eventually(lambda: net in flagged(cluster.replicas[0]))


@pytest.mark.parametrize(
    "inputs, cause",
    [
        (['replicas = [0]\ninterface = "lo"'] * 2, "lo is read twice"),
        (['interface = "lo"'], "lo is read twice"),
        (['replicas = [0]\ninterface = "any"'], 'cannot be "any"'),
    ],
)
def test_an_interface_that_would_be_counted_twice_is_refused(up, inputs, cause):
    cluster = up(replicas=2)
    text = cluster.file.read_text()
    cluster.file.write_text(text + "".join(f"[[input]]\n{source}\n" for source in inputs))
    refusal = cluster.run("check", status=1).stderr
    cluster.file.write_text(text)
    assert cause in refusal


def test_hosts_that_mix_loopback_with_others_are_refused(tmp_path):
    (tmp_path / "list").write_text(NET)
    options = ("--dir", tmp_path / "site", "--prefixes", tmp_path / "list", "--hosts", "localhost,192.0.2.1,192.0.2.2")
    assert "is a loopback address" in run("init", *options, status=1).stderr
    assert not (tmp_path / "site" / "cluster.toml").exists()
