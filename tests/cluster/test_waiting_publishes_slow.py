"""Publishes that wait for one shard leave room for those to another."""

import json
import signal

from harness import A, V6, eventually


def test_a_dead_shards_publishes_keep_out_none_to_a_sound_one(up):
    cluster = up("--shards", 2, "--spare-keys", 0, replicas=1)
    replica = cluster.replicas[0]
    connections = [replica.connect() for _ in range(600)]
    for connection in connections:
        connection.request("GET", "/readyz", headers=replica.headers("/readyz"))
        connection.getresponse().read()
    eventually(replica.save, {A: (1, 1), V6: (1, 1)})
    for witness in cluster.witnesses[3:]:
        witness.send(signal.SIGKILL)
    body = json.dumps({"counts": [{"prefix": V6, "bytes": 1, "packets": 1}]})
    for connection in connections:
        connection.request("POST", "/v1/publish", body, replica.headers("/v1/publish"))
    answers = [replica.publish({A: (1, 1)}) for _ in range(30)]
    assert not any("already waiting" in answer.get("error", "") for _, answer in answers)
    assert 200 not in {connection.getresponse().status for connection in connections}
