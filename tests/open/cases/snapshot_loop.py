"""P10: 20 million prefixes, 24 replicas that take updates, ordinary traffic, a round trip of 100 ms and no loss. One
replica restarts once. It must catch up while the traffic goes on. Needs about 10 cores and 16 GB."""
import json
import os
import subprocess
import sys
import tempfile

SCENARIO = """name = "snapshot-loop"
seed = 77
seconds = 50
[cluster]
replicas = 24
prefixes = 20_000_000
switches = 2
registers = 65_536
aggregators = 0
[traffic]
prefixes_per_tick = 1000
total_gbps = 50
zipf = 0.6
shared_popularity = 0.5
ingress_skew = 0.5
churn_per_s = 0.01
aligned_ticks = false
[network]
delay_ms = 50.0
witnesses_beside_switches = true
[detect]
window_ms = 20
threshold_gbps = 10
[[spray]]  # Gives most prefixes a total.
at_s = 1.0
seconds = 5.0
ingresses = 16
prefixes_per_tick = 4000
packet_bytes = 64
[[fault]]
at_s = 15.0
do = "kill"
role = "replica"
count = 1
for_s = 0.5
disk = "kept"
"""
with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
    file.write(SCENARIO), file.flush()
    run = subprocess.run(
        [os.environ.get("TALLYCAST", "build/release/tallycast"), "bench", file.name, "--json", "--verbose"],
        capture_output=True,
        text=True,
    )
report = json.loads(run.stdout)
words = " ".join(report.get("details", [])).split()
print(
    report.get("problems"),
    [w for w in words if w.startswith(("snapshots_", "dropped_early"))],
    f"cores {report['total_cores']:.1f}",
)
ms = report["catch_up_ms"]
never = any("never served again" in p for p in report.get("problems") or [])
print(
    "the restarted replica "
    + ("never served again" if never else f"served after {ms / 1000:.1f} s")
    + "; traffic ended 34.5 s after its restart"
)
sys.exit(never or ms > 30000)
