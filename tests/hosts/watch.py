"""Publishes through every replica of a running cluster while you inject faults, then checks the totals.

usage: watch.py CLUSTER_FOLDER SECONDS RECORD_FILE

The cluster must be new, and made from the list that load.write_prefixes writes. Heal it before the time is up.
"""

import json
import random
import sys
import threading
import time
import tomllib
from collections import Counter
from pathlib import Path

from load import BITS, PREFIXES, Api, Load

FRESHNESS_BOUND_S = 0.020


def read_all_along(load, replica, verdicts):
    """A fresh answer must hold what any replica had acknowledged a freshness bound before it was asked for.

    No answer may lack a saved publish that an earlier one had.
    """
    shown = set()
    while not load.stopping.is_set():
        saved = [numbers[-1] for numbers in load.saved_by if numbers]
        time.sleep(FRESHNESS_BOUND_S)
        answer = load.api.read(replica, [PREFIXES[number // BITS] for number in saved] or PREFIXES[:1])
        totals = answer["totals"] if answer else []
        lacking = {number for number, total in zip(saved, totals) if not total["bytes"] >> number % BITS & 1}
        if lacking & shown:
            verdicts.append("went back")
        elif not answer or not answer["fresh"]:
            verdicts.append("stale" if answer else "absent")
        else:
            verdicts.append("falsely fresh" if lacking else "fresh")
        shown.update(set(saved) - lacking if answer else ())


def main(folder, seconds, record):
    random.Random(0).shuffle(PREFIXES)  # So that every shard takes part from the start.
    replicas = len(tomllib.loads((Path(folder) / "cluster.toml").read_text())["replica"])
    load = Load(Api(folder), replicas)
    verdicts = [["absent"] for _ in range(replicas)]
    for replica in range(replicas):
        threading.Thread(target=read_all_along, args=(load, replica, verdicts[replica]), daemon=True).start()
    saved = [0] * replicas
    for second in range(int(seconds)):
        time.sleep(1)
        before, saved = saved, [len(numbers) for numbers in load.saved_by]
        print(second, *(f"{new - old:4} {seen[-1]:6}" for old, new, seen in zip(before, saved, verdicts)), flush=True)
    reads = Counter(verdict for seen in verdicts for verdict in seen[1:])
    print("reads:", dict(reads))
    try:
        load.stop_and_check()
    finally:
        Path(record).write_text(json.dumps({"statuses": load.statuses, "totals": load.agreed_totals()}))
    assert reads["falsely fresh"] == reads["went back"] == 0
    print("Every saved publish is in every replica's totals once, and no refused one is.")


if __name__ == "__main__":
    main(*sys.argv[1:] if len(sys.argv) == 4 else sys.exit(__doc__))
