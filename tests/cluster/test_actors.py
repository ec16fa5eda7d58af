"""One attack makes one action, whichever replicas die."""

import fcntl
import json
import os
import signal
import time

import pytest
from harness import A, eventually, steady, write_capture
from test_rules import VICTIM, Speaker, rules


@pytest.mark.parametrize("killed", ["before", "after"])
def test_another_replica_acts_for_a_dead_one(up, tmp_path, killed):
    speaker, log = Speaker(tmp_path / "exabgp.in"), tmp_path / "actions.jsonl"
    actions = f'[actions]\nlinger_ms = 1000\njson_lines = "{log}"\n[actions.exabgp]\npipe = "{speaker.path}"\n'
    cluster = up(rules=rules(actions))
    first, _, last = cluster.replicas

    def attack_is_announced():
        last.publish({A: (1_000_000, 10_000)})
        return speaker.commands()

    if killed == "before":
        first.stop(signal.SIGKILL)
    eventually(attack_is_announced)
    if killed == "after":
        first.stop(signal.SIGKILL)
    eventually(lambda: len(speaker.commands()) > 1)
    cluster.stop()
    assert speaker.commands() == [("announce", A), ("withdraw", A)]
    lines = [json.loads(line) for line in log.read_text().splitlines()]
    assert [line["actor"] for line in lines if line["action"] == "withdraw"] in ([1], [2])


def kill_at_next_write(node, file):
    """The kernel kills the node inside the write: to `file` if it is a pipe, or to any file in it if it is a folder."""
    fcntl.fcntl(file, fcntl.F_SETOWN, node.pid)
    fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGKILL)
    if os.path.isdir(file):
        fcntl.fcntl(file, fcntl.F_NOTIFY, fcntl.DN_MODIFY)
    else:
        fcntl.fcntl(file, fcntl.F_SETFL, os.O_NONBLOCK | os.O_ASYNC)
    eventually(node.gone)


@pytest.mark.parametrize("returns", [True, False])
@pytest.mark.parametrize("action", ["ban", "announce", "unban", "withdraw"])
def test_a_kill_in_the_middle_of_an_action_repeats_nothing(up, tmp_path, action, returns):
    (tmp_path / "lines").mkdir()
    speaker, log = Speaker(tmp_path / "exabgp.in"), tmp_path / "lines/actions.jsonl"
    actions = f'[actions]\nlinger_ms = 1000\njson_lines = "{log}"\n[actions.exabgp]\npipe = "{speaker.path}"\n'
    # Longer than the 10 s after which an action that is in doubt would be done again.
    seconds = 14 if action == "announce" else 4
    capture = write_capture(tmp_path / "in.pcap", [(0, "198.51.100.1", 100)] + steady("192.0.2.1", 8000, 1, seconds))
    cluster = up("--pcap", capture, rules=rules(actions))
    first = cluster.replicas[0]

    def logged():
        return sorted(json.loads(line)["action"] for line in log.read_text().splitlines()) if log.exists() else []

    if action in ("unban", "withdraw"):
        eventually(lambda: len(logged()) == 2)
    folder = os.open(log.parent, os.O_RDONLY)
    kill_at_next_write(first, folder if action.endswith("ban") else speaker.file)
    os.close(folder)
    eventually(lambda: action in logged())
    if returns:
        first.start()
    eventually(lambda: {"unban", "withdraw"} <= set(logged()))
    # A repeat of the last action would come within the linger time and one takeover for each actor.
    time.sleep(3)
    cluster.stop()
    assert speaker.commands() == [("announce", VICTIM), ("withdraw", VICTIM)]
    assert logged() == ["announce", "ban", "unban", "withdraw"]
