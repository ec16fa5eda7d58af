"""A restarted replica flags no flood of a router until that repeats its templates."""

import signal
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[3] / "cluster"))
from exporters import FlowRouter, free_collector  # noqa: E402
from harness import A, eventually, launch  # noqa: E402

with tempfile.TemporaryDirectory() as folder:
    cluster = launch(Path(folder), "--threshold-pps", 1000, replicas=1)
    try:
        replica, router = cluster.replicas[0], FlowRouter("127.0.0.1", [free_collector("127.0.0.2")])
        cluster.add_router(router.collectors[0], sends="flows", sampling=1, timeout_ms=1000)
        for skew in (-300, 0):
            router.skew = skew
            router.flow("192.0.2.9", 1)
        cluster.await_totals({A: (200, 2)})
        replica.stop(signal.SIGTERM)
        replica.start()
        eventually(replica.fresh)
        for _ in range(50):
            time.sleep(0.1)
            router.flow("192.0.2.9", 10_000, with_template=False)
        alerts = replica.alerts()
    finally:
        cluster.stop()
print(f"expected an alert for 100 times the limit, and got {len(alerts)}")
sys.exit(not alerts)
