#!/usr/bin/python3
"""Runs Tallycast, Valkey and NATS by turns on the same loads, and writes the results. See docs/peers.md."""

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
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import present
from present import LIMIT_MS, SYSTEMS, Json, held

ROOT = Path(__file__).resolve().parents[2]
FIGURES = ("apply_p50_ms", "apply_p99_ms", "flag_p99_ms", "switch_cores", "witness_cores", "replica_cores")
# Each sweep varies one thing in one scenario. Fifteen rungs take four runs to bisect.
SWEEPS = {
    "replicas": ("box-400", "100,150,200,240,280,320,360,400,440,480,520,570,630,700,800"),
    "prefixes": ("dense-100", "250,350,500,600,700,850,1000,1200,1400,1700,2000,2400,2800,3400,4000"),
}
# What one server delivers in a second if it does nothing else: empty messages, or entries in large ones.
SERVER_CAPACITY = {"valkey": (1.9e6, 350e6), "nats": (1.3e6, 250e6)}
# A sweep judges latency and not CPU, so a broker gets servers to spare.
SWEEP_HEADROOM = 1.25
# Of the cores. The subscribers need the rest.
MOST_SERVER_SHARE = 0.45
# A miss by less than this factor may be one hiccup of the machine, so that load gets a second run.
NEAR_MISS = 3
# What a run may take, beyond its measured seconds, before it counts as a miss.
OVERTIME_S = 40


def tuned_options(broker: str, replicas: int, prefixes: float, headroom: float) -> str:
    """The best setups found on 32 cores. journal/peers.md has the others.

    A busy server takes a whole core whatever its share, so a broker gets the fewest that keep up.
    """
    messages_each, entries_each = SERVER_CAPACITY[broker]
    messages = replicas * replicas * 100
    servers = math.ceil(headroom * messages * (1 / messages_each + prefixes / entries_each))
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
    return scenario


def resized(base: Json, sweep: str, size: int) -> Json:
    """The traffic, the threshold and the floods grow with the load, so that an entry stays as large."""
    scenario = copy.deepcopy(base)
    table, key = ("cluster", "replicas") if sweep == "replicas" else ("traffic", "prefixes_per_tick")
    factor = size / scenario[table][key]
    scenario[table][key] = size
    scenario["traffic"]["total_gbps"] *= factor
    scenario["detect"]["threshold_gbps"] *= factor
    for flood in scenario["flood"] if sweep == "replicas" else []:
        flood["ingresses"] = max(1, round(flood["ingresses"] * factor))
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


class Comparison:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.deadline = time.monotonic() + options.minutes * 60
        self.runs: list[Json] = []

    def run(self, part: str, system: str, scenario: Json) -> Json:
        options = self.options
        replicas, prefixes = scenario["cluster"]["replicas"], scenario["traffic"]["prefixes_per_tick"]
        if system == "tallycast":
            command, setup = [options.build / "tallycast", "bench", "--json"], options.tallycast_options
        else:
            command = [options.build / "tallycast-peers", system, "--program", getattr(options, system)]
            headroom = SWEEP_HEADROOM if part in SWEEPS else 1
            setup = getattr(options, f"{system}_options") or tuned_options(system, replicas, prefixes, headroom)
        with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
            file.write(as_toml(scenario))
            file.flush()
            command += [file.name, "--seconds", options.seconds, *shlex.split(setup)]
            began, others = time.monotonic(), other_cpu_seconds()
            report = report_of([str(word) for word in command], options.seconds)
        run = {"part": part, "system": system, "options": setup, "replicas": replicas, "prefixes": prefixes}
        run["other_cores"] = round((other_cpu_seconds() - others) / (time.monotonic() - began), 1)
        run |= {name: round(report[name], 4) for name in FIGURES if report.get(name) is not None}
        run |= {"wrong_totals": report.get("wrong_totals"), "problems": report["problems"]}
        print(json.dumps(run), file=sys.stderr)
        self.runs.append(run)
        return run

    def rounds(self) -> Iterator[None]:
        scenario = read_scenario(self.options.scenario)
        for _ in range(self.options.rounds):
            for system in SYSTEMS:
                yield
                self.run("rounds", system, scenario)

    def bisect(self, sweep: str, system: str) -> Iterator[None]:
        """Finds the highest rung that holds, and then runs the lowest, which anchors the plot."""
        base = read_scenario(ROOT / "scenarios" / f"{SWEEPS[sweep][0]}.toml")
        ladder = getattr(self.options, sweep)
        holds, misses = -1, len(ladder)
        untried = ladder[:1]
        while misses - holds > 1:
            rung = (holds + misses) // 2
            for _ in range(2):
                yield
                run = self.run(sweep, system, resized(base, sweep, ladder[rung]))
                if held(run) or run.get("apply_p99_ms", float("inf")) > NEAR_MISS * LIMIT_MS:
                    break
            holds, misses = (rung, misses) if held(run) else (holds, rung)
            untried = [] if rung == 0 else untried
        for size in untried:
            yield
            self.run(sweep, system, resized(base, sweep, size))

    def take_turns(self, tasks: list[Iterator[None]]) -> bool:
        """Each task yields before each of its runs. Returns whether all ended in time."""
        while tasks:
            task = tasks.pop(0)
            if time.monotonic() > self.deadline:
                return False
            if next(task, task) is None:
                tasks.append(task)
        return True


def ladder(text: str) -> list[int]:
    return sorted(int(size) for size in text.split(",") if size)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--build", type=Path, default=ROOT / "build/release", help="the folder with the programs")
    add("--page", type=Path, default=ROOT / "docs/peers.md", help="its tables are rewritten, and files go beside it")
    add("--valkey", default="valkey-server", help="the server; redis-server works too")
    add("--nats", default="nats-server", help="the server")
    for system in SYSTEMS:
        add(f"--{system}-options", default="", help="for its runs, in place of the tuned ones; join it with =")
    add("--scenario", type=Path, default=ROOT / "scenarios/box-400.toml", help="for the rounds")
    add("--rounds", type=int, default=3, help="runs of each system")
    for sweep, (scenario, sizes) in SWEEPS.items():
        add(f"--{sweep}", type=ladder, default=sizes, help=f"the rungs of the sweep on {scenario}; empty for none")
    add("--seconds", type=float, default=3, help="measured in each run")
    add("--minutes", type=float, default=5.4, help="no run starts after this long")
    options = parser.parse_args()
    for program in (options.valkey, options.nats, options.build / "tallycast", options.build / "tallycast-peers"):
        if not shutil.which(program):
            parser.error(f"cannot find the program {program}")
    return options


def main() -> None:
    options = parse_options()
    results: dict[str, Any] = {"cores": len(os.sched_getaffinity(0)), "seconds": options.seconds}
    for broker in SYSTEMS[1:]:
        results[broker] = subprocess.check_output([getattr(options, broker), "--version"], text=True).strip()
    comparison = Comparison(options)
    searches = [comparison.bisect(sweep, system) for sweep in SWEEPS for system in SYSTEMS]
    results |= {"complete": False, "runs": comparison.runs}
    try:
        results["complete"] = comparison.take_turns([comparison.rounds()]) and comparison.take_turns(searches)
    finally:
        if comparison.runs:
            print(present.save(results, options.page))


if __name__ == "__main__":
    main()
