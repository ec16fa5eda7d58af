#!/usr/bin/python3
"""Compares Tallycast with Valkey and NATS, each with three subscribers that sum, and writes the results."""

import argparse
import copy
import json
import math
import os
import re
import shlex
import shutil
import subprocess
import sys
import tempfile
import tomllib
from collections.abc import Iterator
from pathlib import Path

import present
from present import BROKERS, CONDITIONS, LIMIT_MS, SYSTEMS, Json, held

ROOT = Path(__file__).resolve().parents[2]
FIGURES = (*present.COLUMNS, "machine_cores", "wrong_totals", "switch_cores", "aggregator_cores", "witness_cores")
RUNGS = "250,500,700,1000,1400,2000,2800,4000,5600"
# The best setups found for 400 replicas on 32 cores. journal/summing-tier.md has the runs.
SETUPS = {
    "valkey": ("valkey", "--servers 4"),
    "valkey-twice": ("valkey", "--servers 6 --ways 2"),
    "nats": ("nats", "--servers 4"),
    "jetstream": ("nats", "--servers 3 --threads 4 --streams 3"),
    "jetstream-batched": ("nats", "--servers 3 --threads 4 --streams 12 --store-every 25"),
    "valkey-fsync": ("valkey", "--servers 6 --ways 2 --fsync"),
    "jetstream-fsync": ("nats", "--servers 3 --threads 4 --streams 12 --store-every 25 --fsync"),
}
# Past this many entries a second, a summer needs two processes, and independent servers one more.
MOST_FOR_ONE_PART = 80e6
# A miss by less than this factor may be one hiccup of the machine, so that load gets a second run.
NEAR_MISS = 3
# What a run may take, beyond its measured seconds, to draw its traffic and check its answers.
OVERTIME_S = 600


def read_scenario(file: Path) -> Json:
    scenario = tomllib.loads(file.read_text(encoding="utf-8-sig"))
    # Its targets are Tallycast's own. Here a run has problems only if something was wrong.
    scenario.pop("expect", None)
    # Each condition adds its own.
    scenario.pop("fault", None)
    scenario.pop("spray", None)
    return scenario


def resized(base: Json, prefixes: int) -> Json:
    """The traffic, the threshold and the floods grow with the load, so that an entry stays as large."""
    scenario = copy.deepcopy(base)
    factor = prefixes / scenario["traffic"]["prefixes_per_tick"]
    scenario["traffic"]["prefixes_per_tick"] = prefixes
    scenario["traffic"]["total_gbps"] *= factor
    scenario["detect"]["threshold_gbps"] *= factor
    return scenario


def under(condition: str, base: Json, seconds: float) -> Json:
    """A third of the way in, a server or switch dies for a sixth of the run, or a spray lasts for a tenth."""
    scenario = base | {"seconds": seconds}
    cluster = base["cluster"]
    if condition == "death":
        scenario["fault"] = [{"at_s": seconds / 3, "do": "kill", "role": "switch", "for_s": seconds / 6}]
    if condition == "spray":
        size = {"ingresses": math.ceil(cluster["replicas"] / 10), "prefixes_per_tick": min(44_000, cluster["prefixes"])}
        scenario["spray"] = [{"at_s": seconds / 3, "seconds": seconds / 10, **size}]
    return scenario


def as_toml(scenario: Json) -> str:
    def pairs(table: Json) -> str:
        return "".join(f"{k} = {json.dumps(v)}\n" for k, v in table.items() if not isinstance(v, dict | list))

    text = pairs(scenario)
    for name, value in scenario.items():
        if isinstance(value, dict):
            text += f"[{name}]\n{pairs(value)}"
        elif isinstance(value, list):
            text += "".join(f"[[{name}]]\n{pairs(table)}" for table in value)
    return text


def report_of(command: list[str], seconds: float) -> Json:
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        try:
            output, errors = process.communicate(timeout=seconds + OVERTIME_S)
        except subprocess.TimeoutExpired:
            process.terminate()
            return {"problems": ["it did not finish"]}
    return dict(json.loads(output)) if output else {"problems": [errors.strip()]}


def next_rung(rungs: list[int], guess: int, runs: list[Json]) -> int | None:
    """Steps away from the guess in growing strides until the verdict changes, then bisects. None when it is done."""
    if not runs:
        return min(rungs, key=lambda rung: abs(math.log(rung / guess)))
    last = runs[-1]
    is_first_try = sum(run["prefixes"] == last["prefixes"] for run in runs) == 1
    if is_first_try and not held(last) and last.get("flag_p99_ms", math.inf) < NEAR_MISS * LIMIT_MS:
        return int(last["prefixes"])
    holds = max((run["prefixes"] for run in runs if held(run)), default=0)
    misses = min((run["prefixes"] for run in runs if run["prefixes"] > holds), default=math.inf)
    untried = [rung for rung in rungs if holds < rung < misses]
    if not untried:
        return None
    stride: int = min(2 ** (len({run["prefixes"] for run in runs}) - 1), len(untried))
    if misses == math.inf:
        return untried[stride - 1]
    return untried[-stride] if holds == 0 else untried[len(untried) // 2]


def command_for(options: argparse.Namespace, system: str, scenario: Json) -> tuple[list[object], str]:
    """The program with its first arguments, and the options that say how the system is arranged."""
    cluster = scenario["cluster"]
    more = dict(options.more).get(system, "")
    if system == "tallycast":
        setup = f"--aggregators 3 --rates-only {cluster.get('subscribers', cluster['replicas'])} --no-reads"
        return [options.build / "tallycast", "bench", "--json"], f"{setup} {more}".strip()
    broker, setup = SETUPS[system]
    if offered(scenario) > MOST_FOR_ONE_PART:
        setup = setup.replace("--servers 4", "--servers 5") + " --parts 2"
    return [options.build / "tallycast-peers", broker, "--program", getattr(options, broker)], more or setup


def offered(scenario: Json) -> float:
    return float(100 * scenario["cluster"]["replicas"] * scenario["traffic"]["prefixes_per_tick"])


def measure(options: argparse.Namespace, system: str, condition: str, scenario: Json) -> Json:
    command, setup = command_for(options, system, scenario)
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
        file.write(as_toml(scenario))
        file.flush()
        command += [file.name, "--dir", options.dir, *shlex.split(setup)]
        report = report_of([str(word) for word in command], scenario["seconds"])
    # A system that saves is credited with what it saved, and any other with what its slowest summer merged.
    if (carried := report.get("saved_entries_per_s", report.get("entries_per_s"))) is not None:
        report["carried"] = carried / 1e6
    run: Json = {"system": system, "condition": condition, "options": setup}
    run |= {"prefixes": scenario["traffic"]["prefixes_per_tick"], "offered": offered(scenario) / 1e6}
    run |= {name: round(report[name], 4) for name in FIGURES if report.get(name) is not None}
    return run | {"problems": report["problems"]}


def runs_to_make(options: argparse.Namespace, base: Json, results: Json) -> Iterator[tuple[str, str, Json]]:
    """The systems take turns, so that a change in the machine's speed meets them all."""
    for repeat in range(options.repeats):
        for condition in (each for each in options.conditions if each != "greatest"):
            for system in options.systems:
                if len(present.runs_of(results, system, condition)) <= repeat:
                    yield system, condition, under(condition, base, options.seconds)
    waiting = list(options.systems) if "greatest" in options.conditions else []
    while waiting:
        system = waiting.pop(0)
        runs = present.runs_of(results, system, "greatest")
        if prefixes := next_rung(options.prefixes, base["traffic"]["prefixes_per_tick"], runs):
            yield system, "greatest", under("steady", resized(base, prefixes), options.search_seconds)
            waiting.append(system)


def system_options(text: str) -> tuple[str, str]:
    system, _, more = text.partition("=")
    if system not in SYSTEMS:
        raise ValueError(text)
    return system, more


def ladder(text: str) -> list[int]:
    rungs = sorted(int(size) for size in text.split(","))
    if rungs[0] < 1:
        raise ValueError(text)
    return rungs


def version_of(program: str) -> str:
    return subprocess.check_output([program, "--version"], text=True).strip()


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--build", type=Path, default=ROOT / "build/release", help="the folder with the programs")
    add("--page", type=Path, default=ROOT / "build/peers.md", help="its tables are rewritten, and files go beside it")
    add("--valkey", default="valkey-server", help="the server; redis-server works too")
    add("--nats", default="nats-server", help="the server; jetstream-fsync needs 2.10 or later")
    add("--dir", type=Path, default=tempfile.gettempdir(), help="where witnesses and servers keep their files")
    add("--scenario", type=Path, default=ROOT / "scenarios/kestrel.toml", help="its faults and limits are left out")
    add("--systems", nargs="+", choices=SYSTEMS, default=SYSTEMS, help="those to measure")
    add("--conditions", nargs="+", choices=CONDITIONS, default=CONDITIONS, help="the last seeks the greatest load")
    more = "SYSTEM=OPTIONS, added to Tallycast's or in place of a broker's"
    add("--with", dest="more", type=system_options, action="append", default=[], help=more)
    add("--seconds", type=float, default=30, help="measured in each run at the scenario's load")
    add("--repeats", type=int, default=3, help="of each such run")
    add("--prefixes", type=ladder, default=RUNGS, help="the loads that the search chooses from, in prefixes a tick")
    add("--search-seconds", type=float, default=10, help="measured in each run of the search")
    add("--resume", action="store_true", help="go on from the runs that are saved beside the page")
    options = parser.parse_args()
    for program in (options.valkey, options.nats, options.build / "tallycast", options.build / "tallycast-peers"):
        if not shutil.which(program):
            parser.error(f"cannot find the program {program}")
    if "jetstream-fsync" in options.systems and re.search(r"v(1|2\.\d)\.", version_of(options.nats)):
        parser.error("jetstream-fsync needs NATS 2.10 or later: name one with --nats, or leave it out with --systems")
    return options


def main() -> None:
    options = parse_options()
    scenario = read_scenario(options.scenario)
    setting: Json = {"cores": len(os.sched_getaffinity(0)), "seconds": options.seconds}
    setting["search_seconds"] = options.search_seconds
    setting["replicas"] = scenario["cluster"]["replicas"]
    for broker in BROKERS:
        setting[broker] = version_of(getattr(options, broker))
    resumes = options.resume and present.results_file(options.page).exists()
    results = present.load(options.page) if resumes else setting | {"runs": []}
    if any(results.get(name) != value for name, value in setting.items()):
        sys.exit(f"cannot resume: the saved runs were not made with {setting}")
    results["complete"] = False
    try:
        for system, condition, each in runs_to_make(options, scenario, results):
            results["runs"].append(measure(options, system, condition, each))
            print(json.dumps(results["runs"][-1]), file=sys.stderr)
        results["complete"] = True
    finally:
        if results["runs"]:
            print(present.save(results, options.page))


if __name__ == "__main__":
    main()
