"""Faults that similar products have had, on real processes."""

import glob
import json
import signal
import time

import pytest
from harness import A, B, eventually, is_sanitized, steady, write_capture


def test_a_restarted_switch_does_not_make_new_updates_look_old(up):
    cluster = up("--switches", 1)
    replica = cluster.replicas[0]
    before = [replica.save({A: (100, 1)})[0] for _ in range(10)]
    cluster.switches[0].restart()
    (after,) = eventually(replica.fresh) and replica.save({A: (100, 1)})
    assert after["epoch"] not in {ack["epoch"] for ack in before}
    cluster.await_totals({A: (1100, 11)})


def test_a_paused_replica_holds_up_nobody_and_wakes_stale(up):
    cluster = up(replicas=4)
    sleeper, others = cluster.replicas[0], cluster.replicas[1:]
    connection = sleeper.connect()
    connection.connect()
    sleeper.pause()
    count, wake = 0, time.monotonic() + 5
    while time.monotonic() < wake:
        others[count % 3].save({A: (10, 1)})
        count += 1
    cluster.await_totals({A: (10 * count, count)}, others)
    eventually(lambda: others[0].read([A])[1]["fresh"])
    assert others[0].read([A])[1]["silent_publishers"] == [sleeper.id]

    connection.request("GET", f"/v1/totals?prefix={A}", headers={"Authorization": f"Bearer {cluster.token}"})
    sleeper.send(signal.SIGCONT)
    response = connection.getresponse()
    body = json.load(response)
    connection.close()
    # It may win the race and catch up before it answers. Then it has every right to say fresh.
    assert response.status == 503 or not body["fresh"] or body["totals"][0]["packets"] == count
    cluster.await_totals({A: (10 * count, count)})


@pytest.mark.parametrize("step", ["+30", "-30"])
def test_a_step_of_the_wall_clock_changes_no_rate_freshness_or_timeout(up, tmp_path, step):
    libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    if not libraries:
        pytest.skip("libfaketime is not installed")
    if is_sanitized():
        pytest.skip("libfaketime cannot be preloaded under a sanitizer")
    capture = write_capture(tmp_path / "in.pcap", steady("192.0.2.1", 5000, 0, 12))
    cluster = up("--pcap", capture, "--threshold-pps", 7000, "--switches", 1)
    offset = tmp_path / "offset"
    offset.write_text("+0")
    faked = {
        "LD_PRELOAD": libraries[0],
        "FAKETIME_TIMESTAMP_FILE": str(offset),
        "FAKETIME_NO_CACHE": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
    replica = cluster.replicas[0]
    for node in (cluster.switches[0], cluster.witnesses[0], replica):
        node.restart(environment=faked)
    eventually(replica.fresh)
    (tmp_path / "next").write_text(step)
    (tmp_path / "next").replace(offset)
    eventually(lambda: abs(replica.wall_clock() - time.time() - int(step)) < 3)

    stepped = time.monotonic()
    eventually(replica.fresh)
    replica.save({B: (1, 1)})
    cluster.await_capture()
    assert [other.alerts() for other in cluster.replicas] == [[]] * 3
    eventually(replica.fresh)
    cluster.switches[0].pause()
    asked = time.monotonic()
    assert replica.publish({B: (1, 1)})[0] == 504
    assert time.monotonic() - asked >= 2 and time.monotonic() - stepped < 29
    assert not replica.fresh()
