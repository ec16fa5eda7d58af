#!/usr/bin/env python3
"""Runs scenarios in turn, and prints one short line for each, so that runs and releases can be read side by side.

    bench/summary.py build/release/tallycast kestrel world:10 swamped::6

Each is NAME[:SECONDS[:CORES]], for a file in scenarios/.
"""

import json
import os
import subprocess
import sys
from pathlib import Path

SCENARIOS = Path(__file__).resolve().parents[1] / "scenarios"
# Each figure's label, and its unit.
SHOWN = {
    "missed_floods": ("miss", 1),
    "unreported_misses": ("silent", 1),
    "floods_judged": ("of", 1),
    "flag_p99_ms": ("p99", 1),
    "flag_worst_ms": ("max", 1),
    "flag_over_light_p99_ms": ("light", 1),
    "flag_over_light_worst_ms": ("lmax", 1),
    "flag_in_region_p99_ms": ("region", 1),
    "fresh_share": ("fresh", 1),
    "read_p99_ms": ("read", 1),
    "apply_p99_ms": ("apply", 1),
    "ack_p99_ms": ("ack", 1),
    "own_age_p99_ms": ("own", 1),
    "drain_ms": ("drain", 1),
    "converge_ms": ("conv", 1),
    "catch_up_ms": ("catch", 1),
    "saved_entries_per_s": ("Msaved", 1e6),
    "deliveries_per_s": ("Mdeliv", 1e6),
    "repair_ratio": ("repair", 1),
    "replica_mib": ("MiB", 1),
    "total_cores": ("cores", 1),
    "wrong_totals": ("WRONG", 1),
    "false_fresh": ("FALSEFRESH", 1),
    "false_flags": ("FALSEFLAG", 1),
    "floods_excused": ("EXCUSED", 1),
}


def stolen_s() -> float:
    """How long this virtual machine's cores have waited for its host."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def gist(problem: str) -> str:
    """An expectation's name without its unit, or the start of any other problem."""
    name = problem.split()[0]
    return name.removesuffix("_ms") if "_" in name else repr(problem[:50])


def summary(program: str, name: str, seconds: str = "", cores: str = "") -> str:
    """Figures that are zero are left out."""
    command = [program, "bench", str(SCENARIOS / f"{name}.toml"), "--json", *(["--seconds", seconds] * bool(seconds))]
    pinned = ["taskset", "-c", f"0-{int(cores) - 1}"] if cores else []
    stolen_before = stolen_s()
    result = subprocess.run([*pinned, *command], capture_output=True, text=True)
    if not result.stdout:
        return f"{name} did not run: {result.stderr[-100:].strip()}"
    report = json.loads(result.stdout)
    figures = [f"{label}={report[key] / unit:.4g}" for key, (label, unit) in SHOWN.items() if report.get(key)]
    verdict = "met" if report["passed"] else f"MISSED({','.join(map(gist, report['problems'][:8]))})"
    false_answers = [line for line in report.get("details", []) if line.startswith("false answer")]
    return " ".join([name, *figures, f"stolen={stolen_s() - stolen_before:.0f}", verdict, *false_answers[:2]])


if __name__ == "__main__":
    for run in sys.argv[2:]:
        print(summary(sys.argv[1], *run.split(":")), flush=True)
