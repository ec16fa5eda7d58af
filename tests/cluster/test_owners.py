"""Which replica counts a router: the declared one, and another after an `apply`."""

import json
import re
import signal
import socket
import struct
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

import pytest
from harness import BLIND, Cluster, eventually, exporter_table, listener_table
from test_apply import Desk
from test_sflow import HOST, LAST, LAST_NET, LIMIT, NET, SAMPLING, Router, counted, flagged, status

UPTIME_AT, AGENT_AT = 20, 8


class Site:
    """Three replicas, of which the last two have listeners."""

    def __init__(self, cluster: Cluster, port: int) -> None:
        self.cluster, self.desk, self.replicas = cluster, Desk(cluster), cluster.replicas
        self.collectors = {id: (f"127.0.0.{2 + id}", port) for id in (1, 2)}
        self.text = self.desk.file.read_text()

    def to(self, *ids: int) -> list[tuple[str, int]]:
        return [self.collectors[id] for id in ids]

    def apply(self, tables: str, kind: str = "sflow", **how: int | None) -> None:
        listeners = "".join(listener_table(id, collector, kind) for id, collector in self.collectors.items())
        self.desk.file.write_text(self.text + listeners + tables)
        self.desk.run("apply", **how)

    def declare(self, owner: int, **keys: object) -> None:
        self.apply(exporter_table(owner, **{"sampling": SAMPLING, "timeout_ms": 0, **keys}))

    def await_owner(self, owner: int, at: tuple[int, ...]) -> None:
        for id in at:
            eventually(lambda: [one["owner"] for one in status(self.cluster, id).get("exporters", [])] == [owner])

    def await_total(self, router: Router) -> None:
        self.cluster.await_totals({NET: (router.samples * SAMPLING * 68, router.samples * SAMPLING)}, self.replicas[:1])

    def problems(self, id: int) -> str:
        return " ".join(status(self.cluster, id)["problems"])

    def left_out(self, *ids: int) -> int:
        return sum(self.replicas[id].metric("traffic_left_out_packets") for id in ids)


@pytest.fixture
def site(up: Callable[..., Cluster]) -> Iterator[Site]:
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as holder:
        holder.bind(("127.0.0.1", 0))
        yield Site(up("--threshold-pps", LIMIT, prefixes=[NET, LAST_NET]), holder.getsockname()[1])


@contextmanager
def sender(address: str = "127.0.0.1") -> Iterator[socket.socket]:
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as out:
        out.bind((address, 0))
        yield out


def one_sample(router: Router) -> bytes:
    time.sleep(0.005)
    return router.datagram(int(time.monotonic() * 1000), HOST, 1)


def plus_one(datagram: bytes, at: int) -> bytes:
    return datagram[:at] + struct.pack("!I", struct.unpack_from("!I", datagram, at)[0] + 1) + datagram[at + 4 :]


def test_an_undeclared_router_is_named_and_not_counted_until_what_status_says_is_written(site: Site) -> None:
    site.apply("")
    with Router(7, site.to(1)).playing(HOST, 3):
        said = eventually(lambda: re.search(r"with (from = .*?), its border_ports", site.problems(1)))[1]
        assert status(site.cluster, 1)["detection"]["state"] == "blind"
        assert re.search(
            r"0\.0\.0\.7 +127\.0\.0\.1 +replica 1 +not declared", site.desk.run("status", status=BLIND).stdout
        )
        assert counted(site.cluster) == 0 and flagged(site.replicas[0]) == set()
        site.apply("[[exporter]]\n" + said.replace(", ", "\n") + f'\nborder_ports = "all"\nsampling = {SAMPLING}\n')
        eventually(lambda: flagged(site.replicas[0]) == {NET})
        assert "not declared" not in site.problems(1)


def test_an_input_of_an_earlier_release_is_refused_with_what_to_write_and_its_node_still_starts(site: Site) -> None:
    old = listener_table(1, site.collectors[1]) + 'exporters = ["127.0.0.0/8"]\nexporter_hold_ms = 0\n'
    site.desk.append(old)
    for command in ("check", "apply"):
        refusal = site.desk.run(command, status=1).stderr
        assert "input.exporters is now `from`" in refusal and "[[exporter]]\n  from = " in refusal
    site.cluster.file.write_text(site.text + old)
    site.replicas[1].restart()
    with Router(1, site.to(1)).playing(HOST, 0.1):
        eventually(lambda: "is not declared" in site.problems(1))


def test_moves_lose_nothing_whether_the_router_sends_to_both_or_turns(site: Site) -> None:
    site.declare(1)
    router = Router(1, site.to(1, 2))
    with router.playing(HOST, 0.7):
        site.await_owner(1, at=(1, 2))
        assert re.search(r"127\.0\.0\.1 +replica 2 +replica 1", site.desk.run("status", "--replica", 2).stdout)
        site.declare(2)
        site.await_owner(2, at=(1, 2))
        router.collectors = site.to(2)
        time.sleep(0.1)
        site.declare(1, same_datagrams=True)
        router.collectors = site.to(1)
        eventually(lambda: 1 in status(site.cluster, 0)["holding_publishers"])
        site.await_owner(1, at=(1, 2))
    site.await_total(router)
    assert flagged(site.replicas[0]) == set() and site.left_out(1, 2) == 0


def test_a_router_that_names_another_agent_and_uptime_to_each_replica_counts_once_across_a_move(site: Site) -> None:
    router = Router(1, [])

    def is_owned_by(owner: int) -> bool:
        datagram = one_sample(router)
        out.sendto(datagram, site.collectors[1])
        other.sendto(plus_one(plus_one(datagram, AGENT_AT), UPTIME_AT), site.collectors[2])
        return router.samples > 20 and status(site.cluster, 2)["exporters"][0]["owner"] == owner

    with sender() as out, sender("127.0.0.9") as other:
        for owner in (1, 2):
            site.declare(owner, source=["127.0.0.1", "127.0.0.9"])
            eventually(is_owned_by, owner)
        assert is_owned_by(2)
    site.await_total(router)


def test_late_copies_of_an_agents_first_datagrams_count_once(site: Site) -> None:
    site.declare(1)
    router = Router(1, [], grain_ms=1000, older_ms=0)
    datagrams = [router.datagram(200 + 20 * nth, HOST, 1) for nth in range(150)]
    with sender() as out, sender() as relay:
        for way in (out, relay):
            for datagram in datagrams:
                way.sendto(datagram, site.collectors[1])
                time.sleep(0.02)
    eventually(lambda: site.replicas[1].metric("sflow_duplicates") == len(datagrams))
    site.await_total(router)


def test_a_frozen_owner_is_forced_away_and_the_gap_is_reported_in_packets(site: Site) -> None:
    site.declare(1)
    router = Router(1, site.to(1, 2))
    with router.playing(HOST, 0.7):
        site.await_owner(1, at=(1, 2))
        eventually(counted, site.cluster)
        site.replicas[1].pause()
        site.apply(exporter_table(2, sampling=SAMPLING, timeout_ms=0), status=None)
        eventually(lambda: re.search(r"It has left out \d+ packets", site.problems(2)))
        site.replicas[1].send(signal.SIGCONT)
        site.await_owner(2, at=(1, 2))
    eventually(lambda: not status(site.cluster, 0)["holding_publishers"])
    missing = (router.samples - counted(site.cluster)) * SAMPLING
    assert 0 < missing and flagged(site.replicas[0]) == set()
    assert missing <= site.left_out(1, 2) or site.replicas[1].metric("traffic_dropped") > 0
    with router.playing(LAST, 3):
        eventually(lambda: flagged(site.replicas[0]) == {LAST_NET})


def test_a_router_that_turns_while_the_witnesses_are_down_loses_nothing(site: Site) -> None:
    site.declare(1)
    router = Router(1, site.to(1))
    with router.playing(HOST, 0.3):
        # A router that nobody has held yet would go straight to its second owner.
        eventually(counted, site.cluster)
        site.declare(2)
        site.await_owner(1, at=(1,))
        for witness in site.cluster.witnesses[1:]:
            witness.stop()
        router.collectors = site.to(1, 2)
        time.sleep(4)
        router.collectors = site.to(2)
        time.sleep(2)
        for witness in site.cluster.witnesses[1:]:
            witness.start()
        site.await_owner(2, at=(1, 2))
    site.await_total(router)


def test_an_owner_that_is_retired_with_the_move_passes_its_router_on(site: Site) -> None:
    site.declare(1)
    router = Router(1, site.to(1, 2))
    with router.playing(HOST, 0.3):
        site.await_owner(1, at=(1, 2))
        assert "first give it another owner" in site.desk.run("ingress", "retire", 1, status=1).stderr
        first, second, rest = site.text.split("[[replica]]\n", 2)
        site.text = "[[replica]]\n".join([first, second, "retired = true\n" + rest])
        site.declare(2)
        eventually(site.replicas[1].gone)
        site.await_owner(2, at=(2,))
    site.await_total(router)


def test_a_standby_counts_while_the_owner_is_restarted(site: Site) -> None:
    site.declare(1, standby=2)
    router = Router(1, site.to(1, 2))
    with router.playing(HOST, 0.7):
        site.await_owner(1, at=(1, 2))
        site.replicas[1].stop(signal.SIGTERM)
        site.await_owner(2, at=(2,))
        site.replicas[1].start()
        site.await_owner(1, at=(1, 2))
    site.await_total(router)
    assert flagged(site.replicas[0]) == set()


def test_a_standby_that_stands_still_through_the_stop_takes_the_router_when_it_wakes(site: Site) -> None:
    site.declare(1, standby=2)
    router = Router(1, site.to(1, 2))
    with router.playing(HOST, 0.1):
        site.await_owner(1, at=(1, 2))
        site.replicas[2].pause()
        site.replicas[1].stop(signal.SIGTERM)
        site.replicas[2].send(signal.SIGCONT)
        eventually(site.replicas[2].metric, "traffic_matched")


def test_a_port_that_is_sent_only_to_another_replica_is_named_until_its_owner_gets_it(site: Site) -> None:
    site.declare(1)
    first, second = Router(1, site.to(1)), Router(2, site.to(2), port=3)
    with first.playing(HOST, 0.3), second.playing(LAST, 0.3):
        eventually(lambda: "exporter_divided" in status(site.cluster, 2)["detection"]["causes"])
        assert "its port 3 here" in site.problems(2)
        second.collectors = site.to(1, 2)
        eventually(lambda: "exporter_divided" not in status(site.cluster, 2)["detection"]["causes"])


def test_an_apply_while_the_owner_is_stopping_loses_nothing(site: Site) -> None:
    table = exporter_table(1, sampling=SAMPLING, timeout_ms=0, standby=2)
    site.apply(table)
    router = Router(1, site.to(1, 2))
    with router.playing(HOST, 0.7):
        site.await_owner(1, at=(1, 2))
        site.replicas[1].send(signal.SIGTERM)
        site.apply(table + exporter_table(2, source="127.0.0.9"), status=None)
        eventually(site.replicas[1].gone)
        eventually(lambda: status(site.cluster, 2)["exporters"][0]["owner"] == 2)
    site.await_total(router)


def test_a_stop_waits_for_the_witnesses_and_then_counts_all_that_was_held(site: Site) -> None:
    site.declare(1)
    router, witnesses = Router(1, site.to(1, 2)), site.cluster.witnesses
    for witness in witnesses[1:]:
        witness.pause()
    router.play(HOST, 0.7, 4000)
    site.replicas[1].send(signal.SIGTERM)
    time.sleep(0.5)
    assert not site.replicas[1].gone()
    for witness in witnesses[1:]:
        witness.send(signal.SIGCONT)
    eventually(site.replicas[1].gone)
    site.await_total(router)


def test_records_that_waited_for_a_template_count_once_across_a_move(site: Site) -> None:
    """The owner lacks the template until after the move, and the other replica has it from the start."""
    template = struct.pack("!10H", 2, 20, 256, 3, 12, 4, 1, 4, 2, 4)
    record = struct.pack("!2H4s2I", 256, 16, socket.inet_aton(HOST), 100, 1)
    sent = 0

    def send(sets: bytes, *ids: int) -> None:
        for collector in site.to(*ids):
            out.sendto(struct.pack("!2H3I", 10, 16 + len(sets), int(time.time()), sent, 0) + sets, collector)

    def is_owned_by(owner: int) -> bool:
        nonlocal sent
        send(record, 1, 2)
        sent += 1
        return sent > 20 and status(site.cluster, 2)["exporters"][0]["owner"] == owner

    with sender() as out:
        for owner in (1, 2):
            site.apply(exporter_table(owner, sends="flows", sampling=1, timeout_ms=1000), kind="ipfix")
            send(template, 2)
            eventually(is_owned_by, owner)
        send(template, 1)
    site.cluster.await_totals({NET: (100 * sent, sent)})


def test_a_lone_listener_leaves_nothing_to_another_owner(site: Site) -> None:
    del site.collectors[2]
    routers = [Router(agent, []) for agent in range(1, 21)]
    site.apply("".join(exporter_table(1, agent=f"0.0.0.{router.agent}") for router in routers))
    site.replicas[1].restart()
    with sender() as out:
        for router in routers * 5:
            out.sendto(one_sample(router), site.collectors[1])
    eventually(lambda: counted(site.cluster) == 100)
    eventually(lambda: site.replicas[1].metric("traffic_matched_packets") == 100 * SAMPLING)
    assert site.replicas[1].metric("sflow_left_to_owner") == 0


def test_a_quiet_router_is_missed_after_its_declared_silence_even_by_an_owner_that_has_restarted(site: Site) -> None:
    site.declare(1, name="edge")
    router = Router(1, [])
    with sender() as out:
        for _ in range(8):
            time.sleep(0.5)
            out.sendto(one_sample(router), site.collectors[1])
    time.sleep(2)
    assert "The exporter edge has stopped sending" in site.problems(1), json.dumps(status(site.cluster, 1))
    site.replicas[1].restart()
    eventually(lambda: "The exporter edge has sent nothing here" in site.problems(1))
    assert "sflow_silent" in status(site.cluster, 1)["detection"]["causes"]
