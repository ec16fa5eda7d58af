"""Ordinary routers that would be miscounted without their declarations, and the command that drafts those."""

import itertools
import random
import time
import tomllib
from collections import Counter
from unittest.mock import ANY

import pytest
from exporters import FLOW_BYTES, SAMPLED_BYTES, FlowRouter, SflowRouter, confirmed, drafted, free_collector
from harness import eventually, exporter_table, listener_table

LIMIT, TURN_S = 10_000, 0.1
NETS = [f"172.16.{third}.0/24" for third in range(50)]


def host(third: int) -> str:
    return f"172.16.{third}.9"


@pytest.fixture
def listening(up, tmp_path):
    """Starts replicas that ban, each with a listener for sFlow and one for flows, and gives those listeners."""

    def start(tables: str = "", replicas: int = 1):
        rules = f'version = 1\n[detect]\npps = {LIMIT}\n[actions]\njson_lines = "{tmp_path}/actions"\n'
        cluster = up(replicas=replicas, prefixes=NETS, rules=rules)
        sflow, flows = ([free_collector(f"127.0.{kind}.{2 + id}") for id in range(replicas)] for kind in (8, 9))
        for id in range(replicas):
            tables += listener_table(id, sflow[id]) + listener_table(id, flows[id], "ipfix")
        cluster.file.write_text(cluster.file.read_text() + tables)
        for replica in cluster.replicas:
            replica.restart()
            eventually(replica.fresh)
        return cluster, sflow, flows

    return start


def test_each_counts_exactly_and_only_the_flood_is_banned(listening):
    of_sflow, of_flows = {"sampling": 10, "border_ports": [1, 101]}, {
        "sends": "flows",
        "timeout_ms": 1000,
        "sampling": 1,
    }
    declarations = {
        "edge": of_sflow,
        "core": {**of_sflow, "border_ports": []},
        "hairpin": {**of_sflow, "samples": "both"},
        "trunk": {**of_sflow, "samples": "both"},
        "no-outputs": {**of_sflow, "samples": "twice"},
        "no-directions": {**of_flows, "samples": "both"},
        "unused-sampler": of_flows,
        "swapped-bytes": of_flows,
        "multiplying": {**of_flows, "sampling": 4096, "multiplied": True},
        "two-algorithms": {**of_flows, "sampling": 1000},
    }
    at = {name: f"127.1.0.{nth}" for nth, name in enumerate(declarations, start=1)}
    cluster, sflow, flows = listening(
        "".join(exporter_table(name=name, source=at[name], **keys) for name, keys in declarations.items())
    )
    replica = cluster.replicas[0]
    # The samples of one packet, and the host of each. The first two routers are in series.
    sampled = {
        "edge": ([(1, 1, 2)], 0),
        "core": ([(1, 1, 2)], 0),
        "hairpin": ([(1, 1, 1), (1, 1, 1)], 1),
        "trunk": ([(1, 101, 102), (1, 101, 102)], 2),
        "no-outputs": ([(1, 1, 0), (1, 1, 1)], 3),
    }
    routers = {
        name: SflowRouter(at[name], sflow, 10) if name in sampled else FlowRouter(at[name], flows, 9)
        for name in declarations
    }
    routers["two-algorithms"].version = 10
    chance, multiplied, turns = random.Random(1), Counter(), 0

    def bans_after_a_turn() -> list[str]:
        """No turn is shorter than TURN_S, so a stall raises no rate."""
        nonlocal turns
        time.sleep(TURN_S)
        turns += 1
        for name, (ports, third) in sampled.items():
            for _ in range(16):
                routers[name].send(host(third), 5 * ports)
        for _ in range(2):
            routers["no-directions"].flow(host(4), 800)
        routers["unused-sampler"].options((1, 4, 0), (48, 4, 7), (49, 1, 2), (50, 4, 100))
        routers["unused-sampler"].flow(host(5), 200)
        routers["swapped-bytes"].flow(host(6), 10, (34, 4, 1 << 24))
        routers["two-algorithms"].options((302, 4, 1), (305, 4, 1000), (304, 2, 3), (309, 4, 1), (310, 4, 1000))
        routers["two-algorithms"].flow(host(7), 10, (302, 4, 1))
        # Forty hosts get 0.6 of the limit each.
        for third in chance.choices(range(10, 50), k=round(40 * 0.6 * LIMIT * TURN_S / 4096)):
            routers["multiplying"].flow(host(third), 4096, age=0, port=chance.randrange(1024, 65536))
            multiplied[third] += 1
        return [ban["prefix"] for ban in replica.get("/v1/bans")["bans"]]

    assert eventually(lambda: bans_after_a_turn() and turns >= 100)
    assert bans_after_a_turn() == [f"{host(7)}/32"]
    assert {alert["prefix"] for alert in replica.alerts()} == {NETS[7]}
    named = [line for line in replica.get("/v1/status")["problems"] if "[[exporter]]" in line]
    assert [name for name in declarations if any(f" {name} " in line for line in named)] == [
        "unused-sampler",
        "swapped-bytes",
    ]
    assert "exporter_misdeclared" in replica.get("/v1/status")["detection"]["causes"]
    in_flows = {4: 800 * turns, 5: 200 * turns, 6: 10 * turns, 7: 10_000 * turns}
    in_flows |= {third: 4096 * count for third, count in multiplied.items()}
    cluster.await_totals(
        {NETS[third]: (SAMPLED_BYTES * 800 * turns, 800 * turns) for third in range(4)}
        | {NETS[third]: (FLOW_BYTES * packets, packets) for third, packets in in_flows.items()}
    )


def test_a_limit_on_tcp_flags_is_refused_where_a_router_joins_them(up):
    rules = 'version = 1\n[detect]\npps = 10000\n[[detect.limit]]\nmatch = { tcp_flags = "syn" }\nhost_pps = 50\n'
    cluster = up(replicas=1, rules=rules)
    start = cluster.file.read_text() + listener_table(0, free_collector("127.0.9.2"), "ipfix")
    for keys in ({"sends": "headers"}, {"sends": "flows", "border_ports": []}):
        cluster.file.write_text(start + exporter_table(timeout_ms=1000, **keys))
        cluster.run("check")
    cluster.file.write_text(start + exporter_table(name="edge", sends="flows", timeout_ms=1000))
    for command in ("check", "apply"):
        assert "cannot be proved, since the exporter edge sends flows" in cluster.run(command, status=1).stderr


def test_the_draft_for_400_routers_is_short_and_counts_each_once(listening):
    cluster, sflow, flows = listening(replicas=2)
    samplers = [SflowRouter(f"127.2.0.{nth}", sflow, 1000) for nth in range(1, 201)]
    meters = [FlowRouter(f"127.3.0.{nth}", flows) for nth in range(1, 201)]

    def send_all(third: int) -> None:
        for nth, (sampler, meter) in enumerate(zip(samplers, meters)):
            sampler.send(host(third), [(3, 3, 9), (9, 3, 9)], source=nth)
            meter.flow(host(third), 1, (10, 4, 5), (61, 1, 0), (34, 4, 100), age=4, port=nth + 1)
            time.sleep(0.0002)

    text = confirmed(drafted(cluster, lambda: send_all(0)))
    tables = tomllib.loads(text)["exporter"]
    assert {table["from"] for table in tables} == {router.address for router in samplers + meters}
    assert [table for table in tables if "like" not in table] == [
        {"from": "127.2.0.1", "sends": "sflow", "samples": "both", "sampling": 1000, "border_ports": [3], "owner": ANY},
        {"from": "127.3.0.1", "sends": "flows", "samples": "arrivals", "sampling": 100, "border_ports": [5]}
        | {"timeout_ms": 5000, "owner": ANY},
    ]
    owners = {table["from"]: table["owner"] for table in tables if "like" not in table}
    assert min(Counter(table.get("owner", owners.get(table.get("like"))) for table in tables).values()) >= 150
    assert len(text.splitlines()) < 7 * 400 and "COUNT TWICE" not in text
    cluster.await_totals({NETS[0]: (0, 0)})

    cluster.file.write_text(cluster.file.read_text() + text)
    cluster.run("apply")
    send_all(1)
    cluster.await_totals({NETS[1]: (200 * (1000 * SAMPLED_BYTES + 100 * FLOW_BYTES), 200 * 1100)})
    assert drafted(cluster, lambda: send_all(2)) == ""


def test_the_draft_says_what_it_cannot_tell_and_is_refused_until_that_is_written(listening):
    cluster, sflow, flows = listening(replicas=2)
    assert "No router was heard" in cluster.run("exporters", "draft", "--seconds", 1, status=1).stderr
    in_series = [SflowRouter(f"127.4.0.{nth}", sflow[:1], 10) for nth in (1, 2)]
    two_ways = [SflowRouter(f"127.4.1.{id + 1}", [sflow[id]], 10, agent="10.9.9.9") for id in (0, 1)]
    relayed = [SflowRouter("127.4.2.1", sflow[:1], 10, agent=f"10.8.8.{nth}") for nth in (1, 2)]
    unrated = FlowRouter("127.4.3.1", flows[:1])

    def send() -> None:
        for third, routers in enumerate((in_series, two_ways, relayed[:1], relayed[1:])):
            for router in routers:
                router.send(host(third), [(1, 1, 2)])
        unrated.flow(host(9), 1)

    text = confirmed(drafted(cluster, send))
    assert [(table["from"], table.get("agent")) for table in tomllib.loads(text)["exporter"]] == [
        ("127.4.0.1", None),
        ("127.4.0.2", None),
        (["127.4.1.1", "127.4.1.2"], None),
        ("127.4.2.1", "10.8.8.1"),
        ("127.4.2.1", "10.8.8.2"),
        ("127.4.3.1", None),
    ]
    assert "Its port 1 has flows that port 1 of 127.4.0.1 has too" in text and text.count("COUNT TWICE") == 1
    start = cluster.file.read_text()
    cluster.file.write_text(start + text)
    assert "sampling" in cluster.run("check", status=1).stderr
    cluster.file.write_text(start + text.replace('sampling = "?"', "sampling = 1"))
    cluster.run("check")


def test_a_new_router_is_drafted_beside_those_that_are_declared(listening):
    tables = exporter_table(name="edge", source="127.5.0.9", agent="10.7.7.1")
    cluster, sflow, _ = listening(tables)
    edge, other_way = (SflowRouter(f"127.5.0.{nth}", sflow, 10, agent="10.7.7.1") for nth in (9, 1))
    core = SflowRouter("127.5.0.9", sflow, 10, agent="10.7.7.0")
    text = drafted(cluster, lambda: [router.send(host(0), [(1, 1, 2)]) for router in (edge, other_way, core)])
    assert [(table["from"], table["agent"]) for table in tomllib.loads(text)["exporter"]] == [("127.5.0.9", "10.7.7.0")]
    assert "flows that port 1 of edge has too" in text and 'edge sends from "127.5.0.1" too' in text
    assert 'border_ports = "?" # [1]' in text
    cluster.file.write_text(cluster.file.read_text() + confirmed(text))
    cluster.run("check")


def test_a_draft_of_routers_in_series_that_sample_different_flows_is_refused_until_its_ports_are_chosen(listening):
    cluster, sflow, _ = listening()
    edge, core = (SflowRouter(f"127.6.0.{nth}", sflow, 1000) for nth in (1, 2))
    sources = itertools.count()

    def send(third: int) -> None:
        for router in (edge, core):
            router.send(host(third), [(1, 1, 2)], source=next(sources))

    start, text = cluster.file.read_text(), drafted(cluster, lambda: send(0))
    cluster.file.write_text(start + text)
    assert "border_ports" in cluster.run("apply", status=1).stderr
    cluster.file.write_text(start + text.replace('"?" # [1]', "[1]", 1).replace('"?" # [1]', "[]"))
    cluster.run("apply")
    send(1)
    cluster.await_totals({NETS[1]: (1000 * SAMPLED_BYTES, 1000)})
