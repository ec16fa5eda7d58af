"""Counts that belong in the totals but in no present rate, and traffic that is in neither."""

import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import A, B, eventually, steady, write_capture

LIMIT = "version = 1\n[detect]\nwindow_ms = 200\npps = 1000\n"


def test_traffic_to_an_allowed_part_of_a_prefix_raises_no_alert(up, tmp_path):
    capture = write_capture(tmp_path / "in.pcap", steady("192.0.2.7", 4000, 0, 1))
    cluster = up("--pcap", capture, replicas=1, rules=LIMIT + 'allow = ["192.0.2.7"]\n')
    cluster.await_capture()
    assert cluster.replicas[0].alerts() == []
    eventually(lambda: cluster.replicas[0].totals([A])[A][1] == 4000)


def test_a_flood_beside_an_allowed_part_is_flagged(up, tmp_path):
    capture = write_capture(tmp_path / "in.pcap", steady("192.0.2.8", 4000, 0, 3))
    cluster = up("--pcap", capture, replicas=1, rules=LIMIT + 'allow = ["192.0.2.7"]\n')
    cluster.await_capture()
    assert {alert["prefix"] for alert in cluster.replicas[0].alerts()} == {A}


def test_a_busier_allowed_part_is_not_named_as_its_victim(up, tmp_path):
    frames = steady("192.0.2.7", 8000, 0, 3) + steady("192.0.2.8", 4000, 0, 3)
    capture = write_capture(tmp_path / "in.pcap", frames)
    cluster = up("--pcap", capture, replicas=1, rules=LIMIT + 'allow = ["192.0.2.7"]\n')
    cluster.await_capture()

    def victims():
        return {victim["address"] for alert in cluster.replicas[0].alerts() for victim in alert["victims"]}

    eventually(victims)
    assert victims() == {"192.0.2.8"}


def test_nor_does_it_convict_the_prefix_around_it(up, tmp_path):
    frames = steady("192.0.2.7", 12_000, 0, 4) + steady("192.0.2.8", 4000, 0, 4)
    rules = LIMIT + f'allow = ["192.0.2.7"]\nban_unit = "prefix"\n[actions]\njson_lines = "{tmp_path}/actions"\n'
    cluster = up("--pcap", write_capture(tmp_path / "in.pcap", frames), replicas=1, rules=rules)
    cluster.await_capture()
    bans = eventually(lambda: cluster.replicas[0].get("/v1/bans")["bans"])
    assert [ban["prefix"] for ban in bans] == ["192.0.2.8/32"]


def test_other_replicas_know_that_one_refuses_publishes(up):
    cluster = up(replicas=2, rules="version = 1\n[detect]\npps = 1000\n")
    for witness in cluster.witnesses[:2]:
        witness.stop()
    eventually(lambda: cluster.replicas[0].publish({A: (1, 1)})[0] == 503)
    for _ in range(20):
        cluster.replicas[0].publish({A: (1, 1)})
        time.sleep(0.1)
    detection = cluster.replicas[1].get("/v1/status")["detection"]
    assert detection["state"] != "full" and "silent_ingress" in detection["causes"]


def times(age_s=0, span_s=0):
    to = time.time() - age_s
    return f"from={to - span_s}&to={to}"


def publish(replica, prefix, packets, query):
    counts = [{"prefix": prefix, "bytes": packets, "packets": packets}]
    return replica.call(f"/v1/publish?{query}", json.dumps({"counts": counts}))[0]


@pytest.mark.parametrize(("age_s", "span_s"), [(0, 10), (3, 10), (10**9, 0), (-600, 0)])
def test_a_dated_backlog_is_no_flood_at_a_replica_that_refused_nothing(up, age_s, span_s):
    replica = up(replicas=1, rules=LIMIT).replicas[0]
    eventually(lambda: publish(replica, A, 3000, times(age_s, span_s)) == 200)
    eventually(lambda: publish(replica, B, 3000, times()) == 200 and replica.alerts())
    assert {alert["prefix"] for alert in replica.alerts()} == {B}
    eventually(lambda: replica.totals([A])[A][1] == 3000)
    for bad in [
        "from=-1&to=1",
        "from=&to=1",
        "to=1",
        "from=nan&to=1",
        "from=1&to=1e30",
        "from=2&to=1",
        "from=1&to=1&to=2",
        "span_ms=1",
    ]:
        assert publish(replica, A, 1, bad) == 400, bad


def test_a_large_old_backlog_takes_no_date_from_the_calls_beside_it(up):
    others = [f"10.{n >> 8}.{n & 255}.0/24" for n in range(9000)]
    replica = up(replicas=1, prefixes=[A, B, *others], rules=LIMIT).replicas[0]
    counts = [{"prefix": prefix, "bytes": 1, "packets": 1} for prefix in others]
    backlog = json.dumps({"counts": [*counts, {"prefix": A, "bytes": 10**6, "packets": 10**6}]})
    done = threading.Event()

    def publish_now():
        while not done.wait(0.005):
            publish(replica, others[0], 1, times())

    with ThreadPoolExecutor() as pool:
        for _ in range(4):
            pool.submit(publish_now)
        try:
            for _ in range(6):
                eventually(lambda: replica.call(f"/v1/publish?{times(3, 1)}", backlog)[0] == 200)
        finally:
            done.set()
    eventually(lambda: publish(replica, B, 3000, times()) == 200 and replica.alerts())
    assert {alert["prefix"] for alert in replica.alerts()} == {B}


def test_intervals_that_the_rules_allow_time_for_raise_only_the_sure_rate(up):
    replica = up(replicas=1, rules=LIMIT + "detect_within_ms = 6000\n").replicas[0]

    def is_full_at_a_higher_rate():
        publish(replica, A, 1, times(0, 1))
        detection = replica.get("/v1/status")["detection"]
        return detection["state"] == "full" and 1500 < detection["sure"]["packets_per_s"] <= 2000

    eventually(is_full_at_a_higher_rate)
