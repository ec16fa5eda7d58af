#!/usr/bin/python3
"""Finds the greatest load that Tallycast, Valkey and NATS each hold, and writes the results."""

import argparse
import copy
import json
import math
import os
import shlex
import shutil
import subprocess
import sys
import tempfile
import time
import tomllib
from pathlib import Path

import present
from present import BROKERS, LIMIT_MS, SYSTEMS, Json, held

ROOT = Path(__file__).resolve().parents[2]
FIGURES = (*present.COLUMNS, "wrong_totals", "drain_ms", "converge_ms")
RUNGS = "8,16,24,32,48,64,80,100,128,180,250,350,500,700,1000,1400,2000,2800,4000"
# Where each search starts. A wrong guess costs only time.
GUESSES = {"tallycast": 1400, "tallycast-updates": 64, "valkey": 64, "nats": 64}
# What one server delivers in a second if it does nothing else: empty messages, or entries in large ones.
SERVER_CAPACITY = {"valkey": (1.9e6, 350e6), "nats": (1.3e6, 250e6)}
# The search judges latency and not CPU, so a broker gets servers to spare.
HEADROOM = 1.25
# Of the cores. The subscribers need the rest.
MOST_SERVER_SHARE = 0.45
# A miss by less than this factor may be one hiccup of the machine, so that load gets a second run.
NEAR_MISS = 3
# What a run may take, beyond its measured seconds, before it counts as a miss.
OVERTIME_S = 40


def tuned_options(broker: str, replicas: int, prefixes: float) -> str:
    """The best setups found on 32 cores. journal/peers.md has the others.

    A busy server takes a whole core whatever its share, so a broker gets the fewest that keep up.
    """
    messages_each, entries_each = SERVER_CAPACITY[broker]
    messages = replicas * replicas * 100
    servers = math.ceil(HEADROOM * messages * (1 / messages_each + prefixes / entries_each))
    servers = min(servers, max(int(len(os.sched_getaffinity(0)) * MOST_SERVER_SHARE), 1))
    return f"--servers {servers} --rest-us {3400 if replicas >= 300 else 2500}"


def other_cpu_seconds() -> float:
    """What the machine has spent on anything but this script and its ended children."""
    user, nice, system, _, _, irq, softirq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    return (user + nice + system + irq + softirq + steal) / os.sysconf("SC_CLK_TCK") - sum(os.times()[:4])


def read_scenario(file: Path) -> Json:
    scenario = tomllib.loads(file.read_text(encoding="utf-8-sig"))
    # Its targets are Tallycast's own. Here a run has problems only if something was wrong.
    scenario.pop("expect", None)
    # Brokers are not run with faults.
    scenario.pop("fault", None)
    return scenario


def resized(base: Json, prefixes: int) -> Json:
    """The traffic, the threshold and the floods grow with the load, so that an entry stays as large."""
    scenario = copy.deepcopy(base)
    factor = prefixes / scenario["traffic"]["prefixes_per_tick"]
    scenario["traffic"]["prefixes_per_tick"] = prefixes
    scenario["traffic"]["total_gbps"] *= factor
    scenario["detect"]["threshold_gbps"] *= factor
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


def measure(options: argparse.Namespace, system: str, scenario: Json) -> Json:
    replicas, prefixes = (scenario["cluster"]["replicas"], scenario["traffic"]["prefixes_per_tick"])
    if system in BROKERS:
        command = [options.build / "tallycast-peers", system, "--program", getattr(options, system)]
        setup = getattr(options, f"{system}_options") or tuned_options(system, replicas, prefixes)
    else:
        command = [options.build / "tallycast", "bench", "--json"]
        setup = f"--aggregators {3 if system == 'tallycast' else 0} {options.tallycast_options}".strip()
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
        file.write(as_toml(scenario))
        file.flush()
        command += [file.name, "--seconds", options.seconds, *shlex.split(setup)]
        began, others = time.monotonic(), other_cpu_seconds()
        report = report_of([str(word) for word in command], options.seconds)
    run = {"system": system, "options": setup, "prefixes": prefixes}
    run["other_cores"] = round((other_cpu_seconds() - others) / (time.monotonic() - began), 1)
    run |= {name: round(report[name], 4) for name in FIGURES if report.get(name) is not None}
    return run | {"problems": report["problems"]}


def search(options: argparse.Namespace, scenario: Json, results: Json) -> bool:
    """The systems take turns, so that a change in the machine's speed meets them all. Returns whether all ended."""
    deadline = time.monotonic() + options.minutes * 60
    waiting = sorted(options.systems, key=lambda system: len(present.runs_of(results, system)))
    while waiting:
        system = waiting.pop(0)
        prefixes = next_rung(options.prefixes, GUESSES[system], present.runs_of(results, system))
        if prefixes is None:
            continue
        if time.monotonic() > deadline:
            return False
        results["runs"].append(measure(options, system, resized(scenario, prefixes)))
        print(json.dumps(results["runs"][-1]), file=sys.stderr)
        waiting.append(system)
    return True


def ladder(text: str) -> list[int]:
    rungs = sorted(int(size) for size in text.split(","))
    if rungs[0] < 1:
        raise ValueError(text)
    return rungs


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--build", type=Path, default=ROOT / "build/release", help="the folder with the programs")
    add("--page", type=Path, default=ROOT / "build/peers.md", help="its tables are rewritten, and files go beside it")
    add("--valkey", default="valkey-server", help="the server; redis-server works too")
    add("--nats", default="nats-server", help="the server")
    for system in ("tallycast", *BROKERS):
        add(f"--{system}-options", default="", help="for its runs, in place of the tuned ones; join it with =")
    add("--scenario", type=Path, default=ROOT / "scenarios/kestrel.toml", help="its faults and limits are left out")
    add("--systems", nargs="+", choices=SYSTEMS, default=SYSTEMS, help="those to measure")
    add("--prefixes", type=ladder, default=RUNGS, help="the loads to choose from, in prefixes a tick")
    add("--seconds", type=float, default=4, help="measured in each run")
    add("--minutes", type=float, default=5, help="no run starts after this long")
    add("--resume", action="store_true", help="go on from the runs that are saved beside the page")
    options = parser.parse_args()
    for program in (options.valkey, options.nats, options.build / "tallycast", options.build / "tallycast-peers"):
        if not shutil.which(program):
            parser.error(f"cannot find the program {program}")
    return options


def main() -> None:
    options = parse_options()
    scenario = read_scenario(options.scenario)
    setting: Json = {"cores": len(os.sched_getaffinity(0)), "seconds": options.seconds}
    setting["replicas"] = scenario["cluster"]["replicas"]
    for broker in BROKERS:
        setting[broker] = subprocess.check_output([getattr(options, broker), "--version"], text=True).strip()
    resumes = options.resume and present.results_file(options.page).exists()
    results = present.load(options.page) if resumes else setting | {"runs": []}
    if any(results.get(name) != value for name, value in setting.items()):
        sys.exit(f"cannot resume: the saved runs were not made with {setting}")
    results["complete"] = False
    try:
        results["complete"] = search(options, scenario, results)
    finally:
        if results["runs"]:
            print(present.save(results, options.page))


if __name__ == "__main__":
    main()
