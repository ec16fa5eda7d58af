"""Runs a test of the simulator that is disabled because it is slow and fails. The argument is its name."""
import os
import subprocess
import sys
from pathlib import Path

program = Path(os.environ["TALLYCAST"]).with_name("sim_test")
run = subprocess.run(
    [program, "--gtest_also_run_disabled_tests", f"--gtest_filter=KnownIssues.DISABLED_{sys.argv[1]}"],
    capture_output=True,
    text=True,
)
print(run.stdout)
if "1 test from 1 test suite ran" not in run.stdout:
    sys.exit(2)
print("BUG:" if run.returncode else "ok:", sys.argv[1])
sys.exit(run.returncode)
