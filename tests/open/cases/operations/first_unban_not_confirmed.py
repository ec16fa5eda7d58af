"""Promise: an unban is confirmed once two witnesses and every actor have it (responses.md, "When an order is safe"),
and the command fails only for a node that lacks it.
Trigger: the rules only police, and one actor is paused for 0.3 s, as by a busy host. Give the first unban.
Result: the command fails before the pause is over, and says that the actor has not answered. It waits for no answer.
The control adds a JSON file to the rules, so that the actors already call each other.
"""

import signal
import threading

from actions_rig import CONTROL, replica, run
from ban_site import group
from nodes import Cluster, now, sleep

ROUNDS = 5


def main(root):
    rules = "version = 1\n" + '[actions]\njson_lines = "actions.jsonl"\n' * CONTROL
    rules += group("acme", "10.0.2.0/24", host_pps=2000, response="police")
    failures = 0
    for number in range(ROUNDS):
        cluster = Cluster(root / str(number), replicas=4, prefixes=16, switches=1)
        (cluster.file.parent / "rules.toml").write_text(rules)
        cluster.up()
        sleep(3)
        cluster.signal(signal.SIGSTOP, replica(2))
        waker = threading.Timer(0.3, cluster.signal, (signal.SIGCONT, replica(2)))
        waker.start()
        began = now()
        code, text = cluster.cli("unban", "10.0.2.7", "--replica", 0)
        print(f"status {code} after {now() - began:.2f} s: {text}")
        waker.join()
        failures += code != 0
        assert cluster.cli("unban", "10.0.2.8")[0] == 0, "a second unban fails too"
        cluster.kill(*cluster.nodes())
    return failures > 0, f"expected the first unban to be confirmed; it failed in {failures} of {ROUNDS} clusters"


run(main)
