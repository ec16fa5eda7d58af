"""Times `tallycast apply`. Takes the number of replicas, and a routing table if the prefixes are to change too."""

import gzip
import random
import sys
import tempfile
from pathlib import Path

from harness import PREFIXES, launch
from measure_operations import seconds
from test_apply import Desk
from test_rules import rules

# About a day's churn of a full table, each way.
CHURN = 2000


def main(replicas, table, folder):
    cluster = launch(folder, "--aggregators", 3, replicas=replicas, prefixes=table or PREFIXES)
    try:
        desk = Desk(cluster)

        def time_apply(name, *options):
            said = []
            span = seconds(lambda: said.extend(desk.run("apply", *options).stdout.splitlines()))
            print(f"{name}: {span:.2f} s. {said[-1]}", flush=True)

        for turn in range(3):
            desk.rules.write_text(rules(pps=100_000 + turn))
            time_apply("rules, dry run", "--dry-run")
            time_apply("rules")
        listed = gzip.decompress(table.read_bytes()).decode().split() if table else []
        for turn in range(3 if table else 0):
            gone = set(random.sample(listed, CHURN))
            listed = [prefix for prefix in listed if prefix not in gone]
            listed += [f"2001:db8:{turn * CHURN + number:x}::/48" for number in range(CHURN)]
            options = desk.table(*listed)
            time_apply("table, dry run", "--dry-run", *options)
            time_apply("table", *options)
    finally:
        cluster.stop()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        main(int(sys.argv[1]), Path(sys.argv[2]) if sys.argv[2:] else None, Path(scratch))
