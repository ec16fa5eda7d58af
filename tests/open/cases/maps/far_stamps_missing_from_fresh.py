"""P4: with two witnesses in one region, its fresh answers lack updates that a switch 30 ms away has long stamped."""

import json
import os
import subprocess
import sys
import tempfile

SCENARIO = """
seconds = 2
cluster = {replicas = 4, prefixes = 5_000}
traffic = {prefixes_per_tick = 20, total_gbps = 0.5}
detect = {threshold_gbps = 1}
region = [
    {name = "west", replicas = 2, switches = 1, witnesses = 2, delay_ms = 2},
    {name = "east", replicas = 2, switches = 1, witnesses = 1, delay_ms = 2},
]
path = [{between = ["west", "east"], rtt_ms = 60}]
"""

with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
    print(SCENARIO, file=file, flush=True)
    run = subprocess.run([os.environ["TALLYCAST"], "bench", file.name, "--json"], capture_output=True)
if run.returncode == 2:
    print(run.stderr.decode())
    sys.exit(2)
report = json.loads(run.stdout)
print(f"expected no false fresh answer, and got {report['false_fresh']} of {report['reads_judged']}")
sys.exit(report["false_fresh"] > 0)
