"""An owner that lacks a template stops, and its standby, which has it, does not count the records that waited."""

import signal
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[3] / "cluster"))
from exporters import FlowRouter, free_collector  # noqa: E402
from harness import A, exporter_table, launch  # noqa: E402
from test_owners import Site  # noqa: E402

with tempfile.TemporaryDirectory() as folder:
    cluster = launch(Path(folder))
    try:
        site = Site(cluster, free_collector("127.0.0.1")[1])
        site.apply(exporter_table(1, standby=2, sends="flows", sampling=1, timeout_ms=1000), kind="ipfix")
        router = FlowRouter("127.0.0.1", site.to(2))
        router.flow("203.0.113.1", 1)
        router.collectors = site.to(1, 2)
        for sent in range(1, 121):
            time.sleep(0.1)
            router.flow("192.0.2.9", 1, with_template=False)
            if sent == 30:
                site.replicas[1].send(signal.SIGTERM)
        time.sleep(5)
        counted, reported = site.replicas[0].totals([A])[A][1], site.left_out(2)
        print(site.replicas[1].log.read_text()[-600:])
    finally:
        cluster.stop()
print(f"expected {sent} packets to count or be reported, and got {counted} and {reported}")
sys.exit(counted + reported < sent)
