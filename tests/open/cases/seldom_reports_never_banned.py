"""A client reports ten times the limit for a prefix every 3 s, with its true span. Each report raises an alert, and
nothing is banned. --control: it reports every 1.5 s."""

import sys

from nodes import Cluster, P, isolated, sleep

PERIOD, LIMIT = 1.5 if "--control" in sys.argv else 3, 10_000


def main(root):
    rules = root / "rules.toml"
    actions = f'[actions]\njson_lines = "{root}/actions"\n'
    rules.write_text(f"version = 1\n[detect]\npps = {LIMIT}\nban_prefixes = true\n{actions}")
    cluster = Cluster(root, prefixes=1, options=f"--rules {rules}").up()
    body = {"counts": [{"prefix": P(0), "bytes": 1, "packets": int(10 * LIMIT * PERIOD)}]}
    for _ in range(6):
        assert cluster.call(("replica", 2), f"/v1/publish?span_ms={int(1000 * PERIOD)}", body)[0] == 200
        sleep(PERIOD)
        if cluster.call(("replica", 0), "/v1/bans")[1]["bans"]:
            return 0
    assert cluster.call(("replica", 0), "/v1/alerts")[1]["alerts"], "nothing was flagged"
    return 1


isolated(main)
