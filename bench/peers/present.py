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
NAMES = {
    "tallycast": "Tallycast",
    "valkey": "Valkey",
    "valkey-twice": "Valkey, each tick twice",
    "nats": "NATS",
    "jetstream": "JetStream",
    "jetstream-batched": "JetStream, 25 ticks a message",
    "valkey-fsync": "Valkey, each tick twice, with fsync",
    "jetstream-fsync": "JetStream, 25 ticks a message, with fsync",
}
SYSTEMS = tuple(NAMES)
COLORS = ("#0b62a4", "#d1640f", "#e8a060", "#3d8f47", "#7a4fa3", "#b69ad1", "#8c3b00", "#43206b")
STYLES = dict(zip(SYSTEMS, zip(COLORS, "osD^vPX*"), strict=True))
TITLES = {"steady": "steady", "death": "a server dies", "spray": "a spray"}
CONDITIONS = (*TITLES, "greatest")
# A load is held if nothing is wrong, the flag p99 is under the first, and this share of the entries is carried in time.
LIMIT_MS = 50
LEAST_CARRIED = 0.97
CEILING_MS = 500
COLUMNS = {
    "flag_p99_ms": ("flag p99, ms", ".1f"),
    "missed_floods": ("floods missed", ".0f"),
    "false_flags": ("false flags", ".0f"),
    "total_cores": ("cores", ".1f"),
    "carried": ("million entries a second", ".1f"),
    "ack_p99_ms": ("acknowledgment p99, ms", ".0f"),
}
BEGIN, END = "<!-- compare.py writes from here -->", "<!-- to here -->"


def held(run: Json) -> bool:
    carried = run.get("carried", 0) >= LEAST_CARRIED * run["offered"]
    return not run["problems"] and carried and run.get("flag_p99_ms", LIMIT_MS) < LIMIT_MS


def runs_of(results: Json, system: str, condition: str) -> list[Json]:
    return [run for run in results["runs"] if (run["system"], run["condition"]) == (system, condition)]


def table(rows: list[list[str]]) -> str:
    return "".join(f"| {' | '.join(row)} |\n" for row in [rows[0], ["---"] * len(rows[0]), *rows[1:]])


def cells(runs: list[Json]) -> list[str]:
    """Each has the range over the runs."""
    spans = []
    for field, (_, form) in COLUMNS.items():
        values = sorted(run[field] for run in runs if field in run)
        spans.append(" to ".join(dict.fromkeys(format(value, form) for value in values[:1] + values[-1:])))
    return spans


def condition_table(results: Json, condition: str) -> str:
    rows = [[TITLES[condition], *(title for title, _ in COLUMNS.values()), "runs with nothing wrong or lost"]]
    for system, name in NAMES.items():
        if runs := runs_of(results, system, condition):
            rows.append([name, *cells(runs), f"{sum(not run['problems'] for run in runs)} of {len(runs)}"])
    return table(rows) if len(rows) > 1 else ""


def limits_table(results: Json) -> str:
    rows = [["the greatest load held", *(title for title, _ in COLUMNS.values()), "least load not held"]]
    for system, name in NAMES.items():
        if runs := runs_of(results, system, "greatest"):
            best = sorted(filter(held, runs), key=itemgetter("offered"))[-1:]
            above = [run["offered"] for run in runs if not best or run["offered"] > best[0]["offered"]]
            rows.append([name, *cells(best), f"{min(above):g}" if above else "none"])
    return table(rows) if len(rows) > 1 else ""


def plot(results: Json, file: Path) -> None:
    figure = Figure(figsize=(7, 3.8), layout="constrained")
    axes = figure.subplots()
    for system, name in NAMES.items():
        color, marker = STYLES[system]
        points = sorted(
            (run["offered"], CEILING_MS if run["problems"] else min(run.get("flag_p99_ms", CEILING_MS), CEILING_MS))
            for run in runs_of(results, system, "greatest")
        )
        if points:
            lowest = dict(reversed(points))
            axes.plot(list(lowest), list(lowest.values()), color=color, marker=marker, label=name)
            axes.scatter(*zip(*points), edgecolors=color, facecolors="none", marker=marker)
    axes.axhline(LIMIT_MS, color="gray", linestyle="--", linewidth=1)
    axes.set(xlabel=f"million entries a second, from {results['replicas']} replicas", ylabel="flag p99, ms")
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
    others = max(
        (run["machine_cores"] - run["total_cores"] for run in results["runs"] if "total_cores" in run), default=0
    )
    parts = [
        f"{results['replicas']} replicas on {results['cores']} cores, with {valkey} and {nats.upper()}. "
        f"Each run measures {results['seconds']:g} s, or {results['search_seconds']:g} s in the search for the "
        f"greatest load. The kernel and other work took {others:.1f} more cores at most.\n",
        "" if results["complete"] else "The comparison ended early, so some runs were not made.\n",
        *(condition_table(results, condition) for condition in TITLES),
    ]
    if limits := limits_table(results):
        plot(results, folder / "load.svg")
        parts += [limits, f"![Flag p99 against load]({folder.name}/load.svg)\n"]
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
