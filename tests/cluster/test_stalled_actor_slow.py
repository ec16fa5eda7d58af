"""An actor whose disk stalls keeps its routes out, takes orders, and says what is wrong."""

import os
import time

import pytest
from harness import eventually
from test_actors import HOST, HOST_V6, outputs  # noqa: F401
from test_orders import order
from test_rules import rules


def test_a_stalled_disk_holds_up_no_route(up, outputs):  # noqa: F811
    cluster = up(rules=outputs.rules("actors = [0, 1]"))
    first, second = cluster.replicas[:2]
    order(first, "ban", HOST)
    # A new leader reads the file of a dead actor on its host, and opening a pipe blocks as a stalled disk would.
    second.stop()
    first.stop()
    file = first.data_dir / "bans"
    file.unlink()
    os.mkfifo(file)
    second.start()
    try:
        eventually(lambda: "has stalled, so this actor runs no scripts" in str(second.get("/v1/status")["problems"]))
        assert second.metric("actions_overdue")
        eventually(lambda: order(second, "ban", HOST_V6, request="once"))
        eventually(lambda: outputs.speaker.commands()[-1] == ("announce", HOST_V6))
    finally:
        writer = os.open(file, os.O_RDWR)
        file.unlink()
        os.close(writer)
    eventually(lambda: "2001:db8::7 ban" in outputs.told())


runs_twice = pytest.mark.xfail(reason="open: see journal/bugs/152-*", strict=False, raises=AssertionError)


@runs_twice
def test_a_script_runs_once_though_its_actor_pauses(up, outputs):  # noqa: F811
    first = up(rules=outputs.rules()).replicas[0]
    order(first, "ban", HOST)
    eventually(outputs.told)
    outputs.hold.touch()
    order(first, "unban", HOST)
    eventually(outputs.pid.exists)
    first.pause()
    time.sleep(5)
    outputs.hold.unlink()
    time.sleep(1)
    first.stop()
    assert outputs.told() == ["192.0.2.7 ban", "192.0.2.7 unban"]


@runs_twice
def test_a_script_that_outlives_its_actor_runs_once(up, tmp_path):
    script, calls = tmp_path / "notify", tmp_path / "calls"
    script.write_text(f"#!/bin/sh\necho $4 >> {calls}\nsleep 1\n")
    script.chmod(0o755)
    first = up(rules=rules(f'[actions.script]\npath = "{script}"\ntimeout_ms = 2000\n')).replicas[0]
    order(first, "ban", HOST)
    eventually(calls.exists)
    first.restart()
    time.sleep(5)
    assert calls.read_text().split() == ["ban"]
