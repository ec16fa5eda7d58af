"""An actor keeps up with an attack that moves over many prefixes."""

import time

from harness import eventually

COUNT, IN_A_CALL = 100_000, 1000
VICTIM = "192.0.2.7/32"


def test_a_moving_carpet_leaves_no_backlog_and_the_next_flood_is_banned(up, tmp_path):
    carpet = [f"{10 + (i >> 16)}.{i >> 8 & 255}.{i & 255}.0/24" for i in range(COUNT)]
    actions = f'[actions]\njson_lines = "{tmp_path}/actions.jsonl"\n'
    cluster = up(replicas=1, prefixes=[VICTIM, *carpet], rules=f"version = 1\n[detect]\npps = 1000\n{actions}")
    replica = cluster.replicas[0]
    for first in range(0, COUNT, IN_A_CALL):
        replica.publish({prefix: (100_000, 1000) for prefix in carpet[first:][:IN_A_CALL]})
        time.sleep(0.02)
    eventually(lambda: replica.get("/v1/alerts?count=1")["active"] == 0)
    assert replica.metric("alerts_started") > COUNT / 10

    def is_banned():
        replica.publish({VICTIM: (30_000, 300)})
        return [ban["prefix"] for ban in replica.get("/v1/bans")["bans"]] == [VICTIM]

    eventually(is_banned)
    eventually(lambda: not any(attack["active"] for attack in replica.get("/v1/attacks?count=10000")["attacks"]))
