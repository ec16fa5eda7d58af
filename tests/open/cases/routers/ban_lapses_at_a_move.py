"""A banned flood goes on while its router moves to a replica that dies at once. The ban should stay."""

import sys
import tempfile
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[3] / "cluster"))
from exporters import FlowRouter, free_collector  # noqa: E402
from harness import eventually, exporter_table, launch, listener_table  # noqa: E402

VICTIM, LINGER_S, OWNER, OTHER = "192.0.2.9", 7, 3, 4


def flood():
    """A hundred times the limit."""
    while not done.wait(0.1):
        router.flow(VICTIM, 10_000)


def declare(owner):
    listeners = "".join(listener_table(id, at, "ipfix") for id, at in zip((OWNER, OTHER), router.collectors))
    cluster.file.write_text(plain + listeners + exporter_table(owner, sends="flows", sampling=1, timeout_ms=1000))
    cluster.run("apply")


def counts(id):
    return [one["owner"] for one in cluster.replicas[id].get("/v1/status").get("exporters", [])] == [id]


def bans():
    return {ban["prefix"]: ban["confirmed"] for ban in cluster.replicas[0].get("/v1/bans")["bans"]}


with tempfile.TemporaryDirectory() as folder:
    rules = f'version = 1\n[detect]\npps = 1000\n[actions]\nlinger_ms = {LINGER_S}000\njson_lines = "{folder}/lines"\n'
    cluster, done = launch(Path(folder), replicas=5, rules=rules), threading.Event()
    try:
        plain = cluster.file.read_text()
        router = FlowRouter("127.0.0.1", [free_collector("127.0.0.2"), free_collector("127.0.0.3")])
        declare(OWNER)
        threading.Thread(target=flood).start()
        eventually(bans)
        declare(OTHER)
        eventually(counts, OTHER)
        cluster.replicas[OTHER].stop()
        began = time.monotonic()
        while (listed := bans()) and time.monotonic() < began + 3 * LINGER_S:
            time.sleep(0.2)
        seconds = time.monotonic() - began
    finally:
        done.set()
        cluster.stop()
print(f"expected the ban to stay, and after {seconds:.1f} s the bans are {listed}")
sys.exit(not listed)
