"""`up`, `init` and `status` with several shards."""

import signal
import tomllib

import pytest
from harness import A, eventually, run
from test_rules import flagged, rules

HOSTS = [f"198.18.{i // 256}.{i % 256}/32" for i in range(1000)]
FIRST, LAST = HOSTS[0], HOSTS[-1]


@pytest.mark.parametrize("aggregators", [0, 2])
def test_a_shard_that_is_down_is_named_and_holds_up_no_other(up, aggregators):
    cluster = up("--shards", 2, "--aggregators", aggregators, prefixes=HOSTS, rules=rules())
    assert (len(cluster.witnesses), len(cluster.aggregators)) == (6, aggregators)
    replica = cluster.replicas[0]
    assert len(replica.save({FIRST: (1, 1), LAST: (2, 1)})) == 2
    cluster.await_totals({FIRST: (1, 1), LAST: (2, 1)})
    eventually(lambda: replica.save({FIRST: (0, 10**6), LAST: (0, 10**6)}) and flagged(replica) == {FIRST, LAST})
    eventually(lambda: "Nothing is wrong" in cluster.run("status").stdout)

    for witness in cluster.witnesses[2:5]:
        witness.pause()
    text = cluster.run("status", status=1).stdout
    assert "witness 2 (shard 0): No answer. Updates are still saved" in text
    assert "witness 3 (shard 1), witness 4 (shard 1): No answer. Nothing is saved" in text
    eventually(lambda: replica.save({HOSTS[1]: (0, 10**6)}) and HOSTS[1] in flagged(cluster.replicas[1]))
    eventually(lambda: replica.read([FIRST], require="fresh")[0] == 200)
    assert replica.read([LAST], require="fresh")[0] == 503
    both = eventually(lambda: (answer := replica.read([FIRST, LAST])[1]).get("stale_shards") == [1] and answer)
    assert [total["shard"] for total in both["totals"]] == [0, 1]
    replica.stop()
    replica.start()
    eventually(lambda: replica.totals([FIRST])[FIRST][0] == 1)
    assert replica.read([LAST])[0] == 503
    for witness in cluster.witnesses[2:5]:
        witness.send(signal.SIGCONT)
    eventually(lambda: replica.read([FIRST, LAST], require="fresh")[0] == 200)
    cluster.stop()
    assert "reshard" in run("up", "--dir", cluster.dir, "--shards", 3, status=1).stderr


@pytest.mark.parametrize(
    "options, witnesses, aggregators",
    [
        ([], [1, 2, 3, 4, 1, 2], []),
        (["--witnesses", "127.0.0.5,127.0.0.6,127.0.0.7", "--aggregators", "127.0.0.8"], [5, 6, 7, 5, 6, 7], [8]),
        (["--aggregators", "127.0.0.4,127.0.0.3,127.0.0.2,127.0.0.1"], [1, 2, 3, 4, 1, 2], [4, 3, 2, 1]),
    ],
)
def test_init_gives_each_shard_its_own_nodes(tmp_path, options, witnesses, aggregators):
    (tmp_path / "list").write_text(A)
    hosts = ",".join(f"127.0.0.{i + 1}" for i in range(4))
    result = run("init", "--dir", tmp_path, "--prefixes", tmp_path / "list", "--hosts", hosts, "--shards", 2, *options)
    cluster = tomllib.loads((tmp_path / "cluster.toml").read_text())
    assert cluster["shards"] == 2 and "Warning" not in result.stdout
    for role, expected in (("witness", witnesses), ("aggregator", aggregators)):
        assert [node["address"].split(":")[0] for node in cluster.get(role, [])] == [f"127.0.0.{i}" for i in expected]
