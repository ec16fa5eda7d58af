"""What is left of bugs that are partly fixed. Each test is expected to fail."""

import time

import pytest
from harness import A, eventually, steady, write_capture

pytestmark = pytest.mark.xfail(reason="open: see journal/bugs", strict=False, raises=AssertionError)


def test_traffic_to_an_allowed_part_of_a_prefix_raises_no_alert(up, tmp_path):
    rules = 'version = 1\n[detect]\nwindow_ms = 200\npps = 1000\nallow = ["192.0.2.7"]\n'
    cluster = up(
        "--pcap", write_capture(tmp_path / "in.pcap", steady("192.0.2.7", 4000, 0, 1)), replicas=1, rules=rules
    )
    cluster.await_capture()
    assert cluster.replicas[0].alerts() == []


def test_other_replicas_know_that_one_refuses_publishes(up):
    cluster = up(replicas=2, rules="version = 1\n[detect]\npps = 1000\n")
    for witness in cluster.witnesses[:2]:
        witness.stop()
    eventually(lambda: cluster.replicas[0].publish({A: (1, 1)})[0] == 503)
    for _ in range(20):
        cluster.replicas[0].publish({A: (1, 1)})
        time.sleep(0.1)
    assert cluster.replicas[1].get("/v1/status")["detection"]["state"] != "full"
