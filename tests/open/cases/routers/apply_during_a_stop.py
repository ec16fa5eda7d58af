"""Any `apply` while an owner is stopping cleanly makes its standby take the router by force, which leaves a gap."""

import signal
import sys
import tempfile
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[3] / "cluster"))
from exporters import SflowRouter, free_collector  # noqa: E402
from harness import A, eventually, exporter_table, launch, listener_table  # noqa: E402


def send():
    while not done.wait(0.01):
        router.send("192.0.2.9", [(1, 1, 2)])


def declare(**keys):
    tables = [listener_table(id, at) for id, at in enumerate(router.collectors, start=1)]
    tables += [exporter_table(1, sampling=1, standby=2), exporter_table(2, source="127.0.0.9") * bool(keys)]
    cluster.file.write_text(plain + "".join(tables))
    print(cluster.run("apply").stdout.splitlines()[-1])


def counts(id):
    return id in [
        one["owner"] for one in cluster.replicas[id].get("/v1/status")["exporters"] if one["from"] == "127.0.0.1"
    ]


with tempfile.TemporaryDirectory() as folder:
    cluster, done = launch(Path(folder)), threading.Event()
    try:
        plain = cluster.file.read_text()
        router = SflowRouter("127.0.0.1", [free_collector("127.0.0.2"), free_collector("127.0.0.3")], 1)
        declare()
        sender = threading.Thread(target=send)
        sender.start()
        time.sleep(4)
        cluster.replicas[1].send(signal.SIGTERM)
        time.sleep(0.2)
        if sys.argv[1:] != ["alone"]:
            declare(another=True)
        eventually(cluster.replicas[1].gone)
        time.sleep(15)
        done.set()
        sender.join()
        time.sleep(2)
        counted, said = cluster.replicas[0].totals([A])[A][1], cluster.replicas[2].metric("traffic_left_out_packets")
    finally:
        done.set()
        cluster.stop()
print(f"expected {router.number} packets, and got {counted}, with {said} reported as left out")
sys.exit(counted != router.number)
