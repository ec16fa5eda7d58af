"""An actor whose disk stalls keeps its routes out, takes orders, and says what is wrong."""

import os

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


def script_that_logs(folder, wait):
    """Its rules, and a function that gives each of its runs as the action and the id."""
    script, calls = folder / "notify", folder / "calls"
    script.write_text(f"#!/bin/sh\necho $4 $TALLYCAST_ACTION_ID >> {calls}\n{wait}\n")
    script.chmod(0o755)
    calls.touch()
    text = rules(f'[actions.script]\npath = "{script}"\ntimeout_ms = 2000\n')
    return text, lambda: [tuple(line.split()) for line in calls.read_text().splitlines()]


def test_a_script_that_is_repeated_for_a_paused_actor_keeps_its_id(up, tmp_path):
    text, runs = script_that_logs(tmp_path, "[ $4 = ban ] || sleep 1")
    first = up(rules=text).replicas[0]
    order(first, "ban", HOST)
    eventually(runs)
    order(first, "unban", HOST)
    eventually(lambda: len(runs()) == 2)
    first.pause()
    eventually(lambda: len(runs()) > 2)
    first.stop()
    assert sorted(action for action, _ in set(runs())) == ["ban", "unban"]
    assert len({id for _, id in runs()}) == 2


def test_a_script_that_is_repeated_after_it_outlived_its_actor_keeps_its_id(up, tmp_path):
    text, runs = script_that_logs(tmp_path, "sleep 1")
    first = up(rules=text).replicas[0]
    order(first, "ban", HOST)
    eventually(runs)
    first.restart()
    eventually(lambda: len(runs()) > 1)
    assert [action for action, _ in set(runs())] == ["ban"]
