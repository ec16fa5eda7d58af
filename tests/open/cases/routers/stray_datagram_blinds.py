"""One datagram from an undeclared address leaves its ingress blind, though the declared router goes on sending."""

import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[3] / "cluster"))
from exporters import SflowRouter, free_collector  # noqa: E402
from harness import launch  # noqa: E402

with tempfile.TemporaryDirectory() as folder:
    cluster = launch(Path(folder), "--threshold-pps", 100_000, replicas=1)
    try:
        collector = free_collector("127.0.0.2")
        cluster.add_router(collector)
        router = SflowRouter("127.0.0.1", [collector], 1)
        SflowRouter("127.0.0.9", [collector], 1).send("192.0.2.9", [])
        for _ in range(350):
            time.sleep(0.1)
            router.send("192.0.2.9", [(1, 1, 2)])
        detection = cluster.replicas[0].get("/v1/status")["detection"]
    finally:
        cluster.stop()
print(f"expected no blindness after 35 s, and got {detection['state']} with {detection['causes']}")
sys.exit("exporter_undeclared" in detection["causes"])
