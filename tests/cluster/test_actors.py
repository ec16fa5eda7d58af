"""One attack makes one action, whichever replicas die."""

import json
import signal

import pytest
from harness import A, eventually
from test_rules import Speaker, rules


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
