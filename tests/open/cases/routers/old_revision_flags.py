"""A replica that missed its router's move starts where it reaches only the switches, and doubles that router's rate."""

import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from urllib.parse import urlsplit

sys.path.insert(0, str(Path(__file__).resolve().parents[3] / "cluster"))
from exporters import free_collector  # noqa: E402
from harness import eventually, exporter_table, launch  # noqa: E402
from test_owners import Site  # noqa: E402
from test_sflow import HOST, LIMIT, NET, SAMPLING, Router, flagged  # noqa: E402


def nft(words: str) -> None:
    subprocess.run(["nft", words], check=True)


with tempfile.TemporaryDirectory() as folder:
    cluster = launch(Path(folder), "--threshold-pps", LIMIT, prefixes=[NET])
    try:
        site = Site(cluster, free_collector("127.0.0.1")[1])
        old = site.replicas[1]
        site.declare(1)
        with Router(1, site.to(1, 2)).playing(HOST, 0.7):
            site.await_owner(1, at=(1, 2))
            old.stop()
            site.apply(exporter_table(2, sampling=SAMPLING, timeout_ms=0), status=None)
            site.await_owner(2, at=(2,))
            for witness in cluster.witnesses:
                witness.pause()
            ports = ", ".join(str(urlsplit(node.url).port) for node in cluster.nodes if node is not old)
            nft("add table ip cut; add chain ip cut in { type filter hook input priority 0; }")
            nft(f"add rule ip cut in tcp dport {{ {ports} }} drop")
            old.start()
            eventually(lambda: not old.refuses())
            time.sleep(10)
            nft("delete table ip cut")
            flags = flagged(site.replicas[0])
            for witness in cluster.witnesses:
                witness.send(signal.SIGCONT)
    finally:
        cluster.stop()
print(f"expected no flag at 0.7 of the limit, and got {sorted(flags)}")
sys.exit(bool(flags))
