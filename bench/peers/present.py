#!/usr/bin/python3
"""Turns compare.py's results into tables and plots. Given a page, it redoes them from the results beside it."""

import json
import re
import statistics
import sys
from operator import itemgetter
from pathlib import Path
from typing import Any

import matplotlib
from matplotlib.figure import Figure

Json = dict[str, Any]

SYSTEMS = ("tallycast", "valkey", "nats")
NAMES = {"tallycast": "Tallycast", "valkey": "Valkey", "nats": "NATS"}
STYLES = {"tallycast": ("#0b62a4", "o"), "valkey": ("#d1640f", "s"), "nats": ("#3d8f47", "^")}
# A load is held if the apply p99 is under this and nothing is wrong.
LIMIT_MS = 10
CEILING_MS = 100
COLUMNS = {
    "flag_p99_ms": ("flag p99, ms", ".1f"),
    "apply_p50_ms": ("apply p50, ms", ".1f"),
    "apply_p99_ms": ("apply p99, ms", ".1f"),
    "switch_cores": ("fan-out cores", ".1f"),
    "witness_cores": ("witness cores", ".1f"),
    "replica_cores": ("cores a subscriber", ".3f"),
}
# For each sweep: what it varies, and what it keeps fixed.
AXES = {"replicas": ("replicas", "{prefixes} prefixes a tick"), "prefixes": ("prefixes a tick", "{replicas} replicas")}
BEGIN, END = "<!-- compare.py writes from here -->", "<!-- to here -->"


def held(run: Json) -> bool:
    return not run["problems"] and run["wrong_totals"] == 0 and run["apply_p99_ms"] < LIMIT_MS


def runs_of(results: Json, part: str, system: str | None = None) -> list[Json]:
    return [run for run in results["runs"] if run["part"] == part and system in (None, run["system"])]


def table(rows: list[list[str]]) -> str:
    return "".join(f"| {' | '.join(row)} |\n" for row in [rows[0], ["---"] * len(rows[0]), *rows[1:]])


def rounds_table(results: Json) -> str:
    def cell(runs: list[Json], field: str) -> str:
        return ", ".join(format(run[field], COLUMNS[field][1]) for run in runs if field in run) or "none"

    rows = [["", *(title for title, _ in COLUMNS.values()), "held", "all totals right"]]
    for system in SYSTEMS:
        runs = runs_of(results, "rounds", system)
        right = sum(run["wrong_totals"] == 0 for run in runs)
        counts = [f"{count} of {len(runs)}" for count in (sum(map(held, runs)), right)]
        rows.append([NAMES[system], *(cell(runs, field) for field in COLUMNS), *counts])
    return table(rows)


def ratios(results: Json) -> str:
    """Tallycast's median over the lower of the brokers' medians."""
    parts = []
    for field, title in (("switch_cores", "fan-out CPU"), ("apply_p99_ms", "apply p99")):
        values = [[run[field] for run in runs_of(results, "rounds", system) if field in run] for system in SYSTEMS]
        if not all(values):
            return ""
        ours, *theirs = (float(statistics.median(figures)) for figures in values)
        parts.append(f"{title} is {ours / min(theirs):.2f} times the lower broker's")
    return f"By medians, Tallycast's {', and its '.join(parts)}.\n"


def limits_table(results: Json, sweep: str) -> str:
    rows = [["", f"most {AXES[sweep][0]} held", "apply p99 there, ms", "fan-out cores there", "least missed"]]
    for system in SYSTEMS:
        runs = runs_of(results, sweep, system)
        best = max(filter(held, runs), key=itemgetter(sweep), default=None)
        missed = min((run[sweep] for run in runs if not best or run[sweep] > best[sweep]), default="none")
        found = [f"{best[sweep]}", f"{best['apply_p99_ms']:.1f}", f"{best['switch_cores']:.1f}"] if best else []
        rows.append([NAMES[system], *(found or ["none", "", ""]), f"{missed}"])
    return table(rows)


def plot(results: Json, sweep: str, title: str, file: Path) -> None:
    figure = Figure(figsize=(7, 3.8), layout="constrained")
    axes = figure.subplots()
    for system in SYSTEMS:
        color, marker = STYLES[system]
        points = sorted(
            (run[sweep], CEILING_MS if run["problems"] else min(run["apply_p99_ms"], CEILING_MS))
            for run in runs_of(results, sweep, system)
        )
        if points:
            lowest = dict(reversed(points))
            axes.plot(list(lowest), list(lowest.values()), color=color, marker=marker, label=NAMES[system])
            axes.scatter(*zip(*points), edgecolors=color, facecolors="none", marker=marker)
    axes.axhline(LIMIT_MS, color="gray", linestyle="--", linewidth=1)
    axes.set(title=title, xlabel=AXES[sweep][0], ylabel="apply p99, ms", yscale="log", ylim=(0.8, CEILING_MS * 1.25))
    axes.set_yticks([1, 2, 5, 10, 20, 50, CEILING_MS], ["1", "2", "5", "10", "20", "50", f"≥ {CEILING_MS}"])
    axes.set_xlim(left=0)
    axes.grid(alpha=0.25)
    axes.legend(loc="upper left")
    # Text stays text, and the same results give the same file.
    with matplotlib.rc_context({"svg.fonttype": "none", "svg.hashsalt": sweep}):
        figure.savefig(file, metadata={"Date": None, "Creator": None})


def describe(results: Json, folder: Path) -> str:
    """Draws the plots into the folder, and returns the Markdown that shows everything."""
    valkey, nats = (re.sub(r" server v=|-server: v", " ", results[name].split(" sha=")[0]) for name in SYSTEMS[1:])
    others = [run["other_cores"] for run in results["runs"]] or [0]
    parts = [
        f"{results['cores']} cores, {valkey} and {nats.upper()}. Each run measures {results['seconds']:g} s. "
        f"Other work took {max(0, *others):.1f} cores at most.\n"
    ]
    if not results["complete"]:
        parts.append("The comparison ended early, so some loads were not tried.\n")
    if runs := runs_of(results, "rounds"):
        heading = "### Every run at {replicas} replicas and {prefixes} prefixes a tick\n".format_map(runs[0])
        parts += [heading, rounds_table(results), ratios(results)]
    for sweep, (varied, fixed) in AXES.items():
        if runs := runs_of(results, sweep):
            title = f"More {varied}, at {fixed.format_map(runs[0])}"
            plot(results, sweep, title, folder / f"{sweep}.svg")
            image = f"![Apply p99 against {varied}]({folder.name}/{sweep}.svg)\n"
            parts += [f"### {title}\n", limits_table(results, sweep), image]
    return "\n".join(filter(None, parts))


def results_file(page: Path) -> Path:
    return page.with_suffix("") / "results.jsonl"


def save(results: Json, page: Path) -> str:
    """Writes the results, one run a line, then the plots and the page's marked part. Returns that part."""
    file = results_file(page)
    file.parent.mkdir(parents=True, exist_ok=True)
    heading = {key: value for key, value in results.items() if key != "runs"}
    file.write_text("".join(json.dumps(line) + "\n" for line in [heading, *results["runs"]]))
    text = describe(results, file.parent)
    before, _, rest = (page.read_text() if page.exists() else "").partition(BEGIN)
    page.write_text(f"{before}{BEGIN}\n\n{text}\n{END}{rest.partition(END)[2] or chr(10)}")
    return text


def main() -> None:
    if len(sys.argv) != 2 or not results_file(Path(sys.argv[1])).exists():
        sys.exit("usage: present.py NAME.md, where NAME/results.jsonl exists")
    page = Path(sys.argv[1])
    heading, *runs = map(json.loads, results_file(page).read_text().splitlines())
    print(save(heading | {"runs": runs}, page))


if __name__ == "__main__":
    main()
