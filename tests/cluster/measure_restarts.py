"""Restarts replicas thousands of times, and measures the idle nodes that stay. Takes the number of aggregators."""

import sys
import tempfile
import time
from pathlib import Path

from harness import A, eventually, launch
from measure_inputs import cpu_seconds

RESTARTED = 10
IDLE_S = 10


def resident_mib(node):
    return int(Path(f"/proc/{node.pid}/statm").read_text().split()[1]) / 256


def restart(replicas):
    """Returns the seconds until all were ready."""
    for replica in replicas:
        replica.stop()
    began = time.monotonic()
    for replica in replicas:
        replica.start()
    for replica in replicas:
        eventually(replica.ready)
    took = time.monotonic() - began
    for replica in replicas:
        replica.save({A: (1, 1)})
    return took


def main(aggregators, folder):
    cluster = launch(folder, "--aggregators", aggregators, replicas=RESTARTED + 1)
    watched = [*cluster.aggregators[:1], cluster.witnesses[0], cluster.replicas[0]]
    done = 0
    try:
        for restarts in (100, 3000, 6000):
            times = [restart(cluster.replicas[1:]) for _ in range((restarts - done) // RESTARTED)]
            done = restarts
            cluster.await_totals({A: (done, done)})
            time.sleep(2)
            before = [cpu_seconds(node) for node in watched]
            time.sleep(IDLE_S)
            print(f"{done} restarts: the last took {sorted(times[-9:])[4]:.2f} s", flush=True)
            for node, used in zip(watched, before):
                print(
                    f"  {node.role}: {(cpu_seconds(node) - used) / IDLE_S:.1%} of a core, {resident_mib(node):.1f} MiB"
                )
    finally:
        cluster.stop()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        main(int(sys.argv[1]), Path(scratch))
