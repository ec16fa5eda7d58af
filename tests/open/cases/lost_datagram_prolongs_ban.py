"""Promise: a ban ends once its flood's ingresses have been heard for linger_ms without it (P11).

Trigger: one sFlow datagram is lost during a flood. With --control none is.
Result: the ban lasts 30 s longer.
"""
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "cluster"))
from harness import eventually, launch, sflow_datagram  # noqa: E402
from test_evidence import LAST, LAST_NET, NET, VICTIM, Exporter, Log, calm, to  # noqa: E402

LINGER_S, SLACK_S = 2, 10


def seconds_past_flood(folder: Path) -> float:
    log = Log(folder / "actions.jsonl")
    rules = log.rules("pps = 2000\nwindow_ms = 100\nhold_ms = 500", f"linger_ms = {LINGER_S * 1000}")
    cluster = launch(folder, replicas=4, prefixes=[NET, LAST_NET], rules=rules)
    try:
        exporter, flows = Exporter(cluster, 3), {to(VICTIM): 20_000, to(LAST): 300}
        for replica in cluster.replicas:
            replica.restart()
        with exporter.running(flows, 10):
            eventually(log.named)
            if "--control" not in sys.argv:
                exporter.agent.stamp(sflow_datagram([], 10))
            time.sleep(1)
            calm(flows, 300)
            ended = time.monotonic()
            while not log.named("unban") and time.monotonic() < ended + 60:
                time.sleep(0.2)
            return time.monotonic() - ended
    finally:
        cluster.stop()


with tempfile.TemporaryDirectory() as root:
    seconds = seconds_past_flood(Path(root))
is_late = seconds > LINGER_S + SLACK_S
print(f"{'BUG' if is_late else 'ok'}: with a linger of {LINGER_S} s, the ban outlasted its flood by {seconds:.1f} s")
sys.exit(int(is_late))
