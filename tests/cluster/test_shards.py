"""`up`, `init` and `status` with several shards."""

import signal
import sys
import tomllib

import pytest
from harness import ROOT, A, eventually, run
from test_rules import flagged, rules

sys.path.insert(0, str(ROOT / "python"))
import tallycast  # noqa: E402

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


def test_a_publish_that_spans_shards_is_split_only_on_request(up, resume):
    cluster = up("--shards", 2, replicas=1)
    cluster.stop()
    cluster.run("variables", "add", "errors", "--keys", 8, "--topics", 2)
    cluster = resume(cluster.dir)
    url, both = cluster.replicas[0].url, {0: (0, 1), 7: (0, 1)}

    def command(*words, status):
        return run("variables", "publish", "errors", *words, "--url", url, "--token", cluster.token, status=status)

    with tallycast.Client(url, cluster.token) as client:
        errors = client.variable("errors")
        eventually(lambda: set(errors.publish_in_parts({0: (0, 0), 7: (0, 0)}).values()) == {"saved"})
        with pytest.raises(tallycast.Error, match="several shards") as refusal:
            errors.publish(both)
        assert refusal.type is tallycast.Error
        assert "--split" in command("0:0:1", "7:0:1", status=1).stderr

        for witness in cluster.witnesses[3:5]:
            witness.stop()
        eventually(lambda: errors.publish_in_parts({7: (0, 0)}) == {7: "refused"})
        eventually(lambda: "Fewer than two" in " ".join(cluster.replicas[0].get("/v1/status")["problems"]))
        assert errors.publish_in_parts(both) == {0: "saved", 7: "refused"}
        assert command("7:0:1", "0:0:1", "--split", status=3).stdout == "7:0:1 refused\n0:0:1 saved\n"
        assert command("7:0:1", "--split", status=1).stdout == "7:0:1 refused\n"
        for witness in cluster.witnesses[3:5]:
            witness.start()
        eventually(lambda: (reading := errors.read([0, 7])).fresh and reading.totals == {0: (0, 2), 7: (0, 0)})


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
