"""A cluster of two shards, and a flood that one publish reports."""

import time

from nodes import Cluster, until

SECOND_SHARD = [("witness", 3), ("witness", 4), ("witness", 5)]


def with_limit(root, options="", **more):
    (root / "rules.toml").write_text("version = 1\n[detect]\npps = 100000\n")
    return Cluster(root, options=f"--rules {root}/rules.toml {options}", **more)


def two_shards(root, **more):
    """The first half of the prefixes lies in shard 0."""
    return with_limit(root, "--shards 2 --spare-keys 16", **more)


def flood(c, replica, prefix):
    """Ten times what the limit allows in a window."""
    end = time.time()
    counts = {"counts": [{"prefix": prefix, "bytes": 2_000_000, "packets": 20_000}]}
    code, answer = c.call(("replica", replica), f"/v1/publish?from={end - 0.0005:.6f}&to={end:.6f}", counts)
    assert code == 200 and answer["in_rates"], f"the flood is in no rate: {code} {answer}"


def flags(c, replica, prefix):
    def listed():
        return [alert["prefix"] for alert in c.call(("replica", replica), "/v1/alerts")[1].get("alerts", [])]

    return until(lambda: prefix in listed(), 1)
