#!/usr/bin/python3
"""Runs a scenario at multiples of the load that can be saved, and plots flag time against load.

The load is raised by adding prefixes to each tick, with the same bytes. Programs take turns at each load.
Each run adds a line to OUT.jsonl, and OUT.svg is drawn from all of its lines. With no program, it only draws.
"""

import argparse
import json
import math
import re
import shlex
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path
from typing import Any

import matplotlib
from matplotlib.figure import Figure

Json = dict[str, Any]

ROOT = Path(__file__).resolve().parents[1]
TICKS_PER_S = 100
PROMISED_MS = 50
# A flag that is later than this is a miss.
MISSED_MS = 1000
SHOWN = ("flag_p99_ms", "flag_worst_ms", "missed_floods", "false_flags", "wrong_totals", "drain_ms", "witness_mib")


def positive(text: str) -> float:
    if not 0 < float(text) < math.inf:
        raise argparse.ArgumentTypeError(f"{text} is not a positive number")
    return float(text)


def named_program(text: str) -> tuple[str, str]:
    name, _, path = text.partition("=")
    if not name or not Path(path).is_file():
        raise argparse.ArgumentTypeError(f"{text} must be a name, an equals sign and the path of a program")
    return name, str(Path(path).resolve())


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("out", type=Path, metavar="OUT", help="where the results go, without a suffix")
    add("programs", nargs="*", type=named_program, metavar="NAME=PROGRAM", help="such as new=build/release/tallycast")
    add("--scenario", type=Path, default=ROOT / "scenarios/half-kestrel.toml")
    add("--saved-per-s", type=positive, default=30e6, help="the entries a second that this machine can save [30e6]")
    add("--loads", type=positive, nargs="+", default=[1, 2, 5, 10], help="multiples of that [1 2 5 10]")
    add("--drain-s", type=positive, default=60, help="how long held counts may take to drain [60]")
    add("--repeats", type=int, default=1)
    add("--options", type=shlex.split, default=[], help="for tallycast bench, as in --options='--dir /dev/shm'")
    return parser.parse_args()


def with_value(scenario: str, key: str, value: float) -> str:
    """Replaces the first line that sets the key."""
    changed, count = re.subn(rf"(?m)^{key}\s*=.*$", f"{key} = {value}", scenario, count=1)
    if count == 0:
        sys.exit(f"the scenario needs a line that sets {key}")
    return changed


def measure(program: str, scenario: str, options: list[str]) -> Json:
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
        file.write(scenario)
        file.flush()
        done = subprocess.run([program, "bench", file.name, "--json", *options], capture_output=True, text=True)
    if done.returncode not in (0, 1):
        sys.exit(f"{program} could not run the scenario: {done.stderr.strip()}")
    report: Json = json.loads(done.stdout)
    report.pop("details", None)
    return report


def measure_all(options: argparse.Namespace, results: Path) -> None:
    scenario = with_value(options.scenario.read_text(), "drain_ms_max", options.drain_s * 1000)
    ticks_per_s = tomllib.loads(scenario)["cluster"]["replicas"] * TICKS_PER_S
    for load in options.loads * options.repeats:
        prefixes = round(load * options.saved_per_s / ticks_per_s, 1)
        for name, program in options.programs:
            report = measure(program, with_value(scenario, "prefixes_per_tick", prefixes), options.options)
            with results.open("a") as file:
                run = {"program": name, "load": load, "offered_per_s": round(prefixes * ticks_per_s), **report}
                print(json.dumps(run), file=file)
            print(f"{name} at {load:g}:", ", ".join(f"{field} {report[field]}" for field in SHOWN), flush=True)


def flag_ms(run: Json) -> float:
    """The flag times leave out floods that were never flagged, so a run with a miss is drawn at the top."""
    return (
        MISSED_MS if run["missed_floods"] or run["flag_p99_ms"] is None else min(float(run["flag_p99_ms"]), MISSED_MS)
    )


def plot(runs: list[Json], file: Path) -> None:
    """Each line follows a program's worst run at each load, and rings mark all its runs."""
    figure = Figure(figsize=(7, 3.8), layout="constrained")
    axes = figure.subplots()
    for name in dict.fromkeys(run["program"] for run in runs):
        points = sorted((run["load"], flag_ms(run)) for run in runs if run["program"] == name)
        worst = dict(points)
        (line,) = axes.plot(list(worst), list(worst.values()), marker="o", label=name)
        axes.scatter(*zip(*points), edgecolors=line.get_color(), facecolors="none")
    axes.axhline(PROMISED_MS, color="gray", linestyle="--", linewidth=1)
    axes.set(xlabel="load, as a multiple of what can be saved", ylabel="flag p99, ms")
    axes.set(xscale="log", yscale="log", ylim=(10, MISSED_MS * 1.25))
    loads = sorted({run["load"] for run in runs})
    axes.set_xticks(loads, [f"{load:g}" for load in loads])
    axes.set_yticks([10, 20, 50, 100, 300, MISSED_MS], ["10", "20", "50", "100", "300", "floods\nmissed"])
    axes.minorticks_off()
    axes.grid(alpha=0.25)
    axes.legend()
    with matplotlib.rc_context({"svg.fonttype": "none", "svg.hashsalt": file.name}):
        figure.savefig(file, metadata={"Date": None, "Creator": None})


def main() -> None:
    options = parse_options()
    results = Path(f"{options.out}.jsonl")
    try:
        results.parent.mkdir(parents=True, exist_ok=True)
        measure_all(options, results)
        plot([json.loads(line) for line in results.read_text().splitlines()], Path(f"{options.out}.svg"))
    except (OSError, ValueError) as error:
        sys.exit(str(error))


if __name__ == "__main__":
    main()
