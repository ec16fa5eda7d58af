"""Alerts as a stream."""

import json
import select
import subprocess

from harness import PROGRAM, A, eventually


def test_a_client_gets_each_start_and_end_in_order_and_is_told_of_a_gap(up):
    cluster = up("--threshold-pps", 1000, replicas=1)
    replica, events = cluster.replicas[0], []
    cursor = replica.get("/v1/alerts/next")["next"]

    def take():
        nonlocal cursor
        answer = replica.get(f"/v1/alerts/next?after={cursor}")
        assert not answer["missed"]
        cursor = answer["next"]
        events.extend(answer["alerts"])
        return events

    eventually(lambda: replica.publish({A: (1, 10**6)}) and take())
    eventually(lambda: not take()[-1]["active"])
    assert [(event["id"], event["prefix"], event["active"]) for event in events[:2]] == [(1, A, True), (1, A, False)]

    with subprocess.Popen([PROGRAM, "alerts", "--follow", "--cluster", cluster.file], stdout=subprocess.PIPE) as follow:
        try:
            eventually(lambda: replica.publish({A: (1, 10**6)}) and select.select([follow.stdout], [], [], 3)[0])
            assert json.loads(follow.stdout.readline())["prefix"] == A
        finally:
            follow.kill()

    replica.restart()
    assert eventually(replica.get, f"/v1/alerts/next?after={cursor}")["missed"]
