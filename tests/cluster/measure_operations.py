"""Times the commands that reach every node, and how soon blindness is said. Takes the number of replicas."""

import signal
import statistics
import sys
import tempfile
import time
from pathlib import Path

from harness import A, eventually, launch
from test_ingresses import add


def seconds(work):
    start = time.monotonic()
    work()
    return time.monotonic() - start


def time_reports(replica, lost):
    """Until /metrics, which is the slower of the two to tell, gives a cause, and until it gives none again."""

    def weakened():
        return "tallycast_detection_weakened{" in replica.get("/metrics")

    eventually(lambda: not weakened())
    for node in lost:
        node.send(signal.SIGSTOP)
    said = seconds(lambda: eventually(weakened))
    time.sleep(2)
    causes = replica.get("/v1/status")["detection"]["causes"]
    for node in lost:
        node.send(signal.SIGCONT)
    return f"said in {said:.2f} s, cleared in {seconds(lambda: eventually(lambda: not weakened())):.2f} s, {causes}"


def main(replicas, folder):
    start = time.monotonic()
    cluster = launch(folder, "--threshold-pps", 100_000, replicas=replicas)
    try:
        print(f"up, with {len(cluster.aggregators)} aggregators: {time.monotonic() - start:.2f} s")
        first = cluster.replicas[0]
        for command in ("status", "reload"):
            print(f"{command}: {statistics.median(seconds(lambda: cluster.run(command)) for _ in range(5)):.3f} s")
        for query in ({}, {"source": "local"}):
            spans = [1000 * seconds(lambda: first.read([A], **query)) for _ in range(200)]
            print(f"a read with {query}: median {statistics.median(spans):.2f} ms, worst {max(spans):.2f} ms")
        print(f"ingress add: {seconds(lambda: add(cluster, 'new')):.3f} s")
        new = cluster.replicas[-1]
        new.start()
        print(f"its start: {seconds(lambda: eventually(new.ready)):.3f} s")
        print(f"ingress retire: {seconds(lambda: cluster.run('ingress', 'retire', 'new')):.3f} s")
        for name, lost in (
            ("an ingress", cluster.replicas[1:2]),
            ("both switches", cluster.switches),
            ("two witnesses", cluster.witnesses[:2]),
            ("every aggregator", cluster.aggregators),
        ):
            if lost:
                print(f"losing {name}:", time_reports(first, lost))
    finally:
        print(f"stop: {seconds(cluster.stop):.2f} s")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        main(int(sys.argv[1]), Path(scratch))
