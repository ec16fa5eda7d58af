"""P8: 10,000 floods begin at once, and each must be flagged within 50 ms. Needs about 14 cores."""
import json
import os
import subprocess
import sys
from pathlib import Path

SCENARIO = Path(__file__).resolve().parents[3] / "scenarios/big-carpet.toml"

if len(os.sched_getaffinity(0)) < 16:
    print("needs 16 cores")
    sys.exit(2)
run = subprocess.run([os.environ["TALLYCAST"], "bench", SCENARIO, "--seconds", "5", "--json"], capture_output=True)
if run.returncode == 2:
    print(run.stderr.decode())
    sys.exit(2)
report = json.loads(run.stdout)
print(f"{report['missed_floods']} floods were missed, and the worst flag took {report['flag_worst_ms']} ms")
sys.exit(report["missed_floods"] > 0 or report["flag_worst_ms"] > 50)
