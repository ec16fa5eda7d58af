#!/usr/bin/python3
"""Turns compare.py's results into tables and a plot. Given a page, it redoes them from the results beside it."""

import json
import re
import sys
from operator import itemgetter
from pathlib import Path
from typing import Any

import matplotlib
from matplotlib.figure import Figure

Json = dict[str, Any]

BROKERS = ("valkey", "nats")
NAMES = {"tallycast": "Tallycast", "tallycast-updates": "Tallycast, no aggregators", "valkey": "Valkey", "nats": "NATS"}
SYSTEMS = tuple(NAMES)
STYLES = dict(zip(SYSTEMS, [("#0b62a4", "o"), ("#6fa8d6", "D"), ("#d1640f", "s"), ("#3d8f47", "^")]))
# A load is held if nothing is wrong, the flag p99 is under the first, and all totals are whole within the second.
LIMIT_MS = 50
SETTLE_MS = 2000
CEILING_MS = 500
COLUMNS = {
    "flag_p99_ms": ("flag p99, ms", ".0f"),
    "missed_floods": ("floods missed", ".0f"),
    "total_cores": ("all cores", ".1f"),
    "switch_cores": ("fan-out cores", ".1f"),
    "replica_cores": ("cores a replica", ".3f"),
}
BEGIN, END = "<!-- compare.py writes from here -->", "<!-- to here -->"


def whole_in_time(run: Json) -> bool:
    settled_ms = run.get("drain_ms", 0) + run.get("converge_ms", SETTLE_MS + 1)
    return bool(run.get("wrong_totals") == 0 and settled_ms <= SETTLE_MS)


def held(run: Json) -> bool:
    return not run["problems"] and whole_in_time(run) and run.get("flag_p99_ms", LIMIT_MS) < LIMIT_MS


def runs_of(results: Json, system: str) -> list[Json]:
    return [run for run in results["runs"] if run["system"] == system]


def table(rows: list[list[str]]) -> str:
    return "".join(f"| {' | '.join(row)} |\n" for row in [rows[0], ["---"] * len(rows[0]), *rows[1:]])


def cells(run: Json) -> list[str]:
    return [format(run[field], form) if field in run else "" for field, (_, form) in COLUMNS.items()]


def limits_table(results: Json) -> str:
    rows = [["", "most prefixes a tick held", *(title for title, _ in COLUMNS.values()), "least not held"]]
    for system, name in NAMES.items():
        if runs := runs_of(results, system):
            best: Json = max(filter(held, runs), key=itemgetter("prefixes"), default={})
            missed = min((run["prefixes"] for run in runs if run["prefixes"] > best.get("prefixes", 0)), default="none")
            rows.append([name, f"{best.get('prefixes', 'none')}", *cells(best), f"{missed}"])
    return table(rows)


def misses_table(results: Json) -> str:
    rows = [["runs not held", "prefixes a tick", *(title for title, _ in COLUMNS.values()), "totals whole in time"]]
    for system, name in NAMES.items():
        for run in sorted(runs_of(results, system), key=itemgetter("prefixes")):
            if not held(run):
                rows.append([name, f"{run['prefixes']}", *cells(run), "yes" if whole_in_time(run) else "no"])
    return table(rows) if len(rows) > 1 else ""


def plot(results: Json, file: Path) -> None:
    figure = Figure(figsize=(7, 3.8), layout="constrained")
    axes = figure.subplots()
    for system, name in NAMES.items():
        color, marker = STYLES[system]
        points = sorted(
            (run["prefixes"], CEILING_MS if run["problems"] else min(run.get("flag_p99_ms", CEILING_MS), CEILING_MS))
            for run in runs_of(results, system)
        )
        if points:
            lowest = dict(reversed(points))
            axes.plot(list(lowest), list(lowest.values()), color=color, marker=marker, label=name)
            axes.scatter(*zip(*points), edgecolors=color, facecolors="none", marker=marker)
    axes.axhline(LIMIT_MS, color="gray", linestyle="--", linewidth=1)
    axes.set(xlabel=f"prefixes a tick, at each of {results['replicas']} replicas", ylabel="flag p99, ms")
    axes.set(xscale="log", yscale="log", ylim=(10, CEILING_MS * 1.25))
    axes.set_yticks([10, 20, 50, 100, 200, CEILING_MS], ["10", "20", "50", "100", "200", f"≥ {CEILING_MS}"])
    axes.grid(alpha=0.25)
    axes.legend()
    # Text stays text, and the same results give the same file.
    with matplotlib.rc_context({"svg.fonttype": "none", "svg.hashsalt": file.name}):
        figure.savefig(file, metadata={"Date": None, "Creator": None})


def describe(results: Json, folder: Path) -> str:
    """Draws the plot into the folder, and returns the Markdown that shows everything."""
    valkey, nats = (re.sub(r" server v=|-server: v", " ", results[name].split(" sha=")[0]) for name in BROKERS)
    others = max(0, *(run["other_cores"] for run in results["runs"]))
    plot(results, folder / "prefixes.svg")
    parts = [
        f"{results['replicas']} replicas on {results['cores']} cores, with {valkey} and {nats.upper()}. "
        f"Each run measures {results['seconds']:g} s. Other work took {others:.1f} cores at most.\n",
        "" if results["complete"] else "The search ended early, so some loads were not tried.\n",
        limits_table(results),
        f"![Flag p99 against prefixes a tick]({folder.name}/prefixes.svg)\n",
        misses_table(results),
    ]
    return "\n".join(filter(None, parts))


def results_file(page: Path) -> Path:
    return page.with_suffix("") / "results.jsonl"


def load(page: Path) -> Json:
    heading, *runs = map(json.loads, results_file(page).read_text().splitlines())
    return dict(heading, runs=runs)


def save(results: Json, page: Path) -> str:
    """Writes the results, one run a line, then the plot and the page's marked part. Returns that part."""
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
    print(save(load(page), page))


if __name__ == "__main__":
    main()
