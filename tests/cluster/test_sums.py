"""The program with aggregators."""

import json
import signal
import tomllib

import pytest
from harness import A, B, V6, Cluster, eventually, run, steady, write_capture
from test_rules import flagged, rules

SUMS = ("--aggregators", 3)


def await_local(replica, expected):
    def exact():
        totals = replica.read(expected, source="local")[1].get("totals", [])
        return {total["prefix"]: (total["bytes"], total["packets"]) for total in totals} == expected

    eventually(exact)


def test_a_read_is_fresh_and_every_total_reaches_the_replicas_own_memory(up):
    cluster = up(*SUMS)
    assert [node.get("/v1/status")["role"] for node in cluster.aggregators] == ["aggregator"] * 3
    assert all(node.ready() and "tallycast_ready" in node.get("/metrics") for node in cluster.aggregators)
    cluster.replicas[0].save({A: (1500, 1), V6: (70, 2)})
    cluster.await_totals({A: (1500, 1), V6: (70, 2)})
    for replica in cluster.replicas:
        body = eventually(lambda: (answer := replica.read([A], require="fresh"))[0] == 200 and answer[1])
        assert body["age_ms"] <= 20 and body["holding_publishers"] == []
        await_local(replica, {A: (1500, 1), V6: (70, 2)})
        assert replica.metric("entries_applied") == 0
    assert cluster.replicas[0].read([A], source="remote")[0] == 400
    eventually(lambda: "Nothing is wrong" in cluster.run("status").stdout)


def test_a_local_read_is_never_behind_an_earlier_read(up):
    cluster = up(*SUMS, replicas=1)
    replica = cluster.replicas[0]
    for saved in (1, 2, 3):
        replica.save({A: (5, 1)})
        cluster.await_totals({A: (5 * saved, saved)})
        status, body = replica.read([A], source="local")
        assert body["totals"][0]["packets"] == saved if status == 200 else "behind an earlier answer" in body["error"]
    await_local(replica, {A: (15, 3)})


def test_totals_hold_only_what_is_saved_while_two_witnesses_are_down(up):
    cluster = up(*SUMS)
    cluster.replicas[0].save({A: (5, 1)})
    cluster.await_totals({A: (5, 1)})
    for witness in cluster.witnesses[1:]:
        witness.stop()
    assert cluster.replicas[0].publish({A: (5, 1)})[0] == 504
    for replica in cluster.replicas:
        await_local(replica, {A: (5, 1)})
        assert replica.totals([A]) == {A: (5, 1)} and not replica.fresh()
    for witness in cluster.witnesses[1:]:
        witness.start()
    for replica in cluster.replicas:
        eventually(lambda: replica.read([A], require="fresh")[0] == 200)
    cluster.await_totals({A: (10, 2)})


def test_a_prefix_that_was_being_read_is_answered_with_any_one_witness_left(up):
    cluster = up(*SUMS)
    for done, survivor in enumerate(cluster.witnesses):
        cluster.replicas[0].save({A: (1, 1)})
        cluster.await_totals({A: (2 * done + 1,) * 2})
        cluster.replicas[0].save({A: (1, 1)})
        dead = [node for node in (*cluster.witnesses, *cluster.aggregators) if node is not survivor]
        for node in dead:
            node.send(signal.SIGKILL)
        totals = {A: (2 * done + 2,) * 2}
        for replica in cluster.replicas:
            await_local(replica, totals)
        cluster.await_totals(totals)
        for node in dead:
            eventually(node.gone)
            node.start()
        for replica in cluster.replicas:
            eventually(replica.fresh)
        for node in dead:
            eventually(node.ready)


def test_with_no_witness_the_totals_are_the_replicas_own(up):
    cluster = up(*SUMS)
    replica = cluster.replicas[1]
    replica.save({A: (5, 1)})
    await_local(replica, {A: (5, 1)})
    for witness in cluster.witnesses:
        witness.stop()
    eventually(lambda: not replica.fresh())
    status, body = replica.read([A], source="local")
    assert status == 200 and body["totals"][0]["bytes"] == 5
    assert replica.read([A], require="fresh")[0] == 503
    for witness in cluster.witnesses:
        witness.start()
    eventually(replica.fresh)
    replica.save({A: (5, 1)})
    cluster.await_totals({A: (10, 2)})


def test_any_one_aggregator_is_enough_for_flags_and_totals_need_none(up):
    cluster = up(*SUMS, rules=rules())
    replica = cluster.replicas[1]
    for aggregator in cluster.aggregators[:2]:
        aggregator.stop()
    eventually(lambda: replica.save({B: (10**8, 10**6)}) and flagged(cluster.replicas[2]))
    replica.save({A: (5, 1)})
    cluster.await_totals({A: (5, 1)})
    await_local(replica, {A: (5, 1)})
    assert "The others send" in cluster.run("status", status=1).stdout
    cluster.aggregators[2].stop()
    replica.save({A: (5, 1)})
    cluster.await_totals({A: (10, 2)})
    await_local(replica, {A: (10, 2)})
    eventually(replica.fresh)


def test_rules_sums_and_actions_work_and_a_reload_reaches_the_aggregators(up, tmp_path):
    log = tmp_path / "actions.jsonl"
    group = f'[[group]]\nname = "both"\nprefixes = ["{A}", "{B}"]\nsum_pps = 1500\n'
    actions = f'[actions]\njson_lines = "{log}"\n'
    packets = steady("192.0.2.1", 1200, 0, 60) + steady("198.51.100.1", 800, 0, 60)
    capture = write_capture(tmp_path / "in.pcap", packets)
    cluster = up(*SUMS, "--pcap", capture, rules=rules(group + actions, pps=100_000))
    assert [eventually(flagged, replica) for replica in cluster.replicas] == [{None}] * 3
    eventually(lambda: A in cluster.run("top").stdout)

    (tmp_path / "rules.toml").write_text(rules(group + actions, pps=1000))
    assert "3 of 3 replicas and 3 of 3 aggregators" in cluster.run("reload").stdout
    for replica in cluster.replicas:
        eventually(lambda: A in flagged(replica))

    def bans():
        return [line for line in map(json.loads, log.read_text().splitlines()) if line["action"] in ("ban", "alert")]

    eventually(lambda: log.exists() and len(bans()) >= 2)
    assert [ban.get("prefix") for ban in bans()].count("192.0.2.1/32") == 1


def test_prefixes_are_added_through_the_aggregators(up):
    cluster = up(*SUMS, prefixes=[A])
    cluster.run("prefixes", "add", B)
    cluster.replicas[0].save({B: (7, 1)})
    cluster.replicas[1].restart()
    cluster.await_totals({B: (7, 1)})


def test_a_replica_can_flag_floods_and_keep_no_totals(up):
    cluster = up(*SUMS, replicas=4, rules=rules())
    lean = cluster.replicas[-1]
    cluster.file.write_text(cluster.file.read_text().replace('"replica-3"\n', '"replica-3"\nserves_peers = false\n'))
    lean.restart("--no-totals")
    eventually(lambda: cluster.replicas[0].save({B: (10**8, 10**6)}) and flagged(lean) == {B})
    assert lean.read([B])[0] == 404


def test_without_sums_a_replica_must_keep_totals(up):
    assert "could flag nothing" in run(*up().replicas[0].argv[1:], "--no-totals", status=1).stderr


def test_a_cluster_gains_and_loses_aggregators_and_keeps_its_totals(up):
    cluster = up()
    total = 0
    for options, aggregators in ((SUMS, 3), ((), 3), (("--aggregators", 0), 0)):
        cluster.replicas[0].save({A: (9, 1)})
        total += 1
        cluster.stop()
        cluster = Cluster(cluster.dir, *options)
        try:
            assert len(cluster.aggregators) == aggregators
            for replica in cluster.replicas:
                assert replica.totals([A]) == {A: (9 * total, total)}
                await_local(replica, {A: (9 * total, total)})
        except BaseException:
            cluster.stop()
            raise
    cluster.stop(signal.SIGTERM)


@pytest.mark.parametrize(
    "hosts, option, aggregators",
    [
        (11, [], []),
        (12, [], [1, 2, 3]),
        (32, ["--aggregators", "0"], []),
        (3, ["--aggregators", "127.0.0.8,127.0.0.9"], [8, 9]),
    ],
)
def test_init_chooses_aggregators_by_size_unless_told(tmp_path, hosts, option, aggregators):
    (tmp_path / "list").write_text(A)
    names = ",".join(f"127.0.0.{i + 1}" for i in range(hosts))
    run("init", "--dir", tmp_path / "site", "--prefixes", tmp_path / "list", "--hosts", names, *option)
    cluster = tomllib.loads((tmp_path / "site/cluster.toml").read_text())
    assert [node["address"].split(":")[0] for node in cluster.get("aggregator", [])] == [
        f"127.0.0.{i}" for i in aggregators
    ]
    assert {node.get("takes") for node in cluster["replica"]} == {"sums" if aggregators else None}
