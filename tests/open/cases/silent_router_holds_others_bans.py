"""A flood through one router ends, while another router of its ingress has never sent. Its ban should then end."""

import socket
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "cluster"))
from harness import eventually, exporter_table, launch, router_tables  # noqa: E402
from test_sflow import HOST, LIMIT, NET, SAMPLING, Router  # noqa: E402

LINGER_S = 5

with tempfile.TemporaryDirectory() as folder, socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as holder:
    holder.bind(("127.0.0.1", 0))
    collector = ("127.0.0.2", holder.getsockname()[1])
    actions = f'linger_ms = {1000 * LINGER_S}\njson_lines = "{folder}/lines"\n'
    cluster = launch(
        Path(folder), replicas=1, prefixes=[NET], rules=f"version = 1\n[detect]\npps = {LIMIT}\n[actions]\n{actions}"
    )
    try:
        replica = cluster.replicas[0]
        tables = router_tables(0, collector, sampling=SAMPLING, timeout_ms=0)
        if "--control" not in sys.argv:
            tables += exporter_table(0, source="127.0.0.9", sampling=SAMPLING, timeout_ms=0)
        cluster.file.write_text(cluster.file.read_text() + tables)
        replica.restart()
        router = Router(1, [collector])
        with router.playing(HOST, 0.1):
            time.sleep(10)
        with router.playing(HOST, 5):
            eventually(lambda: replica.call("/v1/bans")[1].get("bans"))
        with router.playing(HOST, 0.1):
            time.sleep(4 * LINGER_S)
            bans = replica.get("/v1/bans")["bans"]
    finally:
        cluster.stop()
print(f"expected no ban {4 * LINGER_S} s after the flood, with a linger of {LINGER_S} s, and got {bans}")
sys.exit(bool(bans))
