"""Publishes that say when their counts passed."""

import json
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from harness import A, B, eventually, is_sanitized

LIMIT = 100_000
HOST, OTHER_HOST = "192.0.2.7/32", "192.0.2.8/32"


def rules(more=""):
    return f"version = 1\n[detect]\nwindow_ms = 20\npps = {LIMIT}\n{more}"


def send(replica, seconds_at_limit, span_ms=0, age_ms=0, dated=True):
    """Returns the connection, on which the answer will come."""
    counts = [{"prefix": key, "bytes": 1, "packets": int(LIMIT * share)} for key, share in seconds_at_limit.items()]
    to = time.time() - age_ms / 1000
    path = f"/v1/publish?from={to - span_ms / 1000}&to={to}" if dated else "/v1/publish"
    connection = replica.connect()
    connection.request("POST", path, json.dumps({"counts": counts}), replica.headers(path))
    return connection


def status_of(connection):
    with closing(connection):
        return connection.getresponse().status


def publish(*arguments):
    return status_of(send(*arguments))


def flagged(replica):
    return {alert["prefix"] for alert in replica.alerts()}


def await_flag(replica, prefix):
    eventually(lambda: publish(replica, {prefix: 0.9}) == 200 and prefix in flagged(replica))


def banned(replica):
    return {ban["prefix"] for ban in replica.get("/v1/bans")["bans"]}


@pytest.mark.parametrize("bursts", [1, 30])
def test_a_backlog_during_the_alert_of_harmless_bursts_bans_nothing(up, tmp_path, bursts):
    more = f'hold_ms = 60000\n[actions]\njson_lines = "{tmp_path}/actions.jsonl"\n'
    replica = up(replicas=1, prefixes=[HOST, OTHER_HOST, B], rules=rules(more)).replicas[0]
    await_flag(replica, B)
    eventually(lambda: publish(replica, {HOST: 0.03}) and not time.sleep(0.5) and HOST in flagged(replica))
    for _ in range(bursts - 1):
        publish(replica, {HOST: 0.03})
        time.sleep(0.1)
    eventually(lambda: publish(replica, {HOST: 15}, 30_000, 60_000) == 200)
    time.sleep(1)
    # A real flood is still banned, and later than the backlog would have been.
    eventually(lambda: publish(replica, {OTHER_HOST: 0.9}) and banned(replica))
    assert banned(replica) == {OTHER_HOST}


@pytest.mark.skipif(is_sanitized(), reason="its reports would be too old by the time that they are read")
@pytest.mark.parametrize(("span_ms", "times", "reports"), [(100, 10, 3), (1000, 3, 3)])
def test_a_flood_that_is_reported_in_lumps_is_banned(up, tmp_path, span_ms, times, reports):
    hosts = [f"192.0.2.{n}/32" for n in range(12)]
    more = f'[actions]\njson_lines = "{tmp_path}/actions.jsonl"\n'
    replica = up("--aggregators", 2, replicas=1, prefixes=[*hosts, B], rules=rules(more)).replicas[0]
    await_flag(replica, B)
    # A starved node may miss one, so there are several.
    for host in hosts:
        for _ in range(reports):
            publish(replica, {host: times * span_ms / 1000}, span_ms)
            time.sleep(span_ms / 1000)
        time.sleep(0.7)
        if banned(replica):
            return
    pytest.fail("no flood was banned")


def test_seldom_reports_ban_the_floods_and_not_the_host_under_its_limit(up, tmp_path):
    times = {f"192.0.2.{n}/32": share for n, share in enumerate((0.9, 1.3, 2, 10))}
    more = f'[actions]\njson_lines = "{tmp_path}/actions.jsonl"\n'
    replica = up("--aggregators", 3, replicas=1, prefixes=[*times, B], rules=rules(more)).replicas[0]
    await_flag(replica, B)
    innocent, *flooded = times

    def report():
        publish(replica, {host: 3 * share for host, share in times.items()}, 3000)
        # A harmless burst gives that host an alert, during which every aggregator counts its reports.
        time.sleep(2)
        publish(replica, {innocent: 0.05})
        time.sleep(1)
        return banned(replica) >= set(flooded)

    eventually(report)
    assert innocent in flagged(replica) - banned(replica)


@pytest.mark.skipif(is_sanitized(), reason="the retry would be too old by the time that it has been read")
def test_a_large_retry_keeps_its_times_beside_other_calls(up):
    others = [f"10.{n >> 8}.{n & 255}.0/24" for n in range(9000)]
    replica = up(replicas=1, prefixes=[A, B, *others], rules=rules()).replicas[0]
    await_flag(replica, others[0])
    done = threading.Event()

    def publish_now():
        while not done.wait(0.005):
            publish(replica, {others[0]: 0.001})

    with ThreadPoolExecutor() as pool:
        for _ in range(4):
            pool.submit(publish_now)
        try:
            # Dated up to the present, these would be far under the limit.
            retry = {**dict.fromkeys(others, 0.001), A: 0.022}
            for _ in range(10):
                if A not in flagged(replica):
                    publish(replica, retry, 10, 100)
                    time.sleep(0.5)
        finally:
            done.set()
    assert A in flagged(replica)


@pytest.mark.parametrize("dated", [True, False])
def test_calls_that_wait_out_a_pause_of_the_replica_do_not_pile_up(up, dated):
    replica = up(replicas=1, rules=rules()).replicas[0]
    await_flag(replica, B)
    replica.pause()
    calls = []
    for _ in range(8):
        calls.append(send(replica, {A: 0.004}, 10, 0, dated))
        time.sleep(0.03)
    replica.send(signal.SIGCONT)
    assert {status_of(call) for call in calls} <= {200, 503, 504}
    time.sleep(0.5)
    assert flagged(replica) == {B}


def test_nor_do_calls_that_the_network_has_held_up(up):
    replica = up(replicas=1, rules=rules()).replicas[0]
    await_flag(replica, B)
    # The same calls, as they leave a path that has stalled.
    calls = [send(replica, {A: 0.004}, 10, 30 * later) for later in reversed(range(8))]
    assert {status_of(call) for call in calls} <= {200, 503, 504}
    time.sleep(0.5)
    assert flagged(replica) == {B}


@pytest.mark.parametrize(("span_ms", "cause"), [(30, "long_intervals"), (301_000, "silent_ingress")])
def test_a_span_that_thins_short_floods_is_reported(up, span_ms, cause):
    replica = up(replicas=1, rules=rules()).replicas[0]

    def is_reported():
        publish(replica, {A: 0.001}, span_ms)
        return cause in replica.get("/v1/status")["detection"]["causes"]

    eventually(lambda: replica.get("/v1/status")["detection"]["state"] == "full")
    eventually(is_reported)


def test_counts_with_no_times_enter_only_the_totals_and_every_replica_says_so(up):
    replica, other = up(replicas=2, rules=rules()).replicas
    await_flag(replica, B)

    def in_rates(prefix, dated):
        with closing(send(replica, {prefix: 10}, dated=dated)) as connection:
            return json.load(connection.getresponse()).get("in_rates")

    eventually(
        lambda: in_rates(A, False) is False and "untimed_counts" in other.get("/v1/status")["detection"]["causes"]
    )
    eventually(lambda: in_rates(B, True))
    eventually(lambda: other.totals([A])[A][1] >= 10 * LIMIT)
    assert flagged(replica) == {B}


def test_two_minutes_of_counts_are_judged_by_their_mean_though_the_clients_clock_is_fast(up):
    replica = up(replicas=1, rules=rules()).replicas[0]
    eventually(lambda: publish(replica, {A: 0.9 * 120}, 120_000, -200) == 200)
    eventually(lambda: publish(replica, {B: 1.15 * 120}, 120_000, -200) == 200 and flagged(replica))
    assert flagged(replica) == {B}
