"""With `pulses`, three sampled pulses must have a peak within 10% of their rate.
With `crowd`, 2,000 floods on as many hosts must have one record each. That fails only on starved cores."""
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "cluster"))
from harness import launch, sflow_datagram  # noqa: E402
from packets import ethernet, stream, udp, write_pcap  # noqa: E402
from test_evidence import LAST, LAST_NET, NET, VICTIM, Exporter  # noqa: E402


def pulses(folder: Path) -> bool:
    cluster = launch(folder, prefixes=[NET, LAST_NET], rules="version = 1\n[detect]\npps = 3000\n")
    try:
        exporters = [Exporter(cluster, replica) for replica in range(3)]
        for replica in cluster.replicas:
            replica.restart()
        samples = [(i / 5, at, LAST) for i in range(65) for at in range(3)]
        samples += [(3 + 2 * at + i / 1000, at, VICTIM) for i in range(500) for at in range(3)]
        began = time.monotonic()
        for due, at, address in sorted(samples):
            time.sleep(max(began + due - time.monotonic(), 0))
            exporters[at].send(sflow_datagram([ethernet(udp(address, 123))], 10))
        peak = max(it["peak"]["packets_per_s"] for it in cluster.replicas[0].get("/v1/attacks")["attacks"])
    finally:
        cluster.stop()
    print(f"pulses of 10,000 pps have a peak of {peak:,.0f}")
    return abs(peak - 10_000) <= 1000


def crowd(folder: Path) -> bool:
    packets = []
    for number in range(2000):
        packet = udp(f"198.18.{number // 250}.{number % 250 + 1}", 123, source=number)
        packets += stream(lambda i, packet=packet: packet, 40, 2 + number / 80_000, 8)
    rules = f'version = 1\n[detect]\nhost_pps = 10\nwindow_ms = 1000\n[actions]\njson_lines = "{folder}/log"\n'
    capture = write_pcap(folder / "in.pcap", packets)
    cluster = launch(folder, "--pcap", capture, replicas=4, prefixes=["198.18.0.0/16"], rules=rules)
    try:
        time.sleep(30)
        records = cluster.replicas[0].get("/v1/attacks?count=10000")["attacks"]
    finally:
        cluster.stop()
    print(f"2,000 floods have {len(records):,} records")
    return len(records) == 2000


with tempfile.TemporaryDirectory() as scratch:
    sys.exit(not {"pulses": pulses, "crowd": crowd}[sys.argv[1]](Path(scratch)))
