"""Checks the record of library.py.

Each run of a replica has two publishing threads, and each of those has a ledger. Its calls go in rounds of four: one to
a thousand keys, and then three to single keys, each lower than the one before. In round n every key gets one packet and
n bytes. So six keys show which calls a read holds, and whether one overtook another. A run's adder has a tally too.

Crowds at 0.9 times the limit move between the ingresses, on time or as backlogs, and floods of 1.15 times last 30 ms.
"""

import json
import math
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

from deadlines import DETECT_S, TOO_LATE_S
from exactness import FRESH_MS, SILENT_S, Downtimes, Finding, check_crashes
from record import Event, History, open_history
from report import print_findings, spread_ms, tally

MOST_RUNS = 128
FIRST_CROWD = (1 << 17) + 1024
FIRST_FLOOD = FIRST_CROWD + 1024
FLOOD_SLOTS = 30
ON_TIME_S = 0.005
SAVED, REFUSED = 0, 1
TALLY = 2  # Beside the threads 0 and 1.
RETURN_S = 0.01  # The processor time from a call's return to its caller's look at the clock, with a copy of its totals.
UNPAUSED = ("calm", "partition", "heavy_loss", "spray_on_narrow_links")

Runs = dict[int, list[Event]]
Source = tuple[int, int]  # A run, and one of its threads or its tally.


def events_of(folder: Path, run: int, tail: int = 0) -> list[Event]:
    """Leaves out a last line that is unfinished, and with `tail` all but that many bytes."""
    path = folder / f"run-{run}.jsonl"
    if not path.exists():
        return []
    with path.open("rb") as file:
        skipped = file.seek(max(0, path.stat().st_size - tail) if tail else 0)
        return [json.loads(line) for line in file.read().split(b"\n")[bool(skipped) : -1]]


class Steps:
    """A count that only grows."""

    def __init__(self) -> None:
        self.times: list[float] = []
        self.counts = [0]

    def add(self, t: float, count: int) -> None:
        self.times.append(t)
        self.counts.append(max(count, self.counts[-1]))

    def before(self, t: float) -> int:
        return self.counts[bisect_left(self.times, t)]


class Calls(Downtimes):
    def __init__(self, history: History, runs: Runs) -> None:
        super().__init__(history)
        self.setup = next(iter(history("setup")))
        self.replica = {run["run"]: run["replica"] for run in history("run")}
        self.began = {run["run"]: run["t"] for run in history("run")}
        self.unpaused = [(fault["t0"], fault["t1"]) for fault in history("fault") if fault["name"] in UNPAUSED]
        self.made: dict[Source, Steps] = defaultdict(Steps)
        self.saved: dict[Source, Steps] = defaultdict(Steps)
        self.accepted: dict[Source, int] = {}
        for run, events in runs.items():
            for event in events:
                if event["kind"] == "calling":
                    self.made[run, event["thread"]].add(event["t"], event["calls"])
                elif event["kind"] == "tally":
                    self.made[run, TALLY].add(event["t"], event["packets"])
                elif event["kind"] == "outcome" and event["outcome"] == SAVED:
                    self.saved[run, event["thread"]].add(event["t"], event["calls"])
                elif event["kind"] == "accepted":
                    self.accepted[run, event["thread"]] = event["calls"]
                elif event["kind"] == "stopped" and event["saved"]:
                    self.saved[run, TALLY].add(event["t"], self.made[run, TALLY].counts[-1])
                    for thread in range(TALLY):
                        self.saved[run, thread].add(event["t"], self.accepted[run, thread])


def check_totals(calls: Calls, read: Event, held: dict[Source, int]) -> Iterator[tuple[str, str]]:
    """Fills `held` with the whole calls, or the packets, that the read has from each source."""
    for run, *counts in read["runs"]:
        packets, sizes = counts[::2], counts[1::2]
        if sizes != [n * (n + 1) // 2 for n in packets[:-1]] + [100 * packets[-1]]:
            yield "P1 sum", f"run {run} has {packets} packets and {sizes} bytes"
        held[run, TALLY] = packets[-1]
        for thread in range(TALLY):
            wide, narrow = packets[6 * thread : 6 * thread + 3], packets[6 * thread + 3 : 6 * thread + 6]
            if min(wide) != max(wide):
                yield "P1 whole call", f"run {run} has {wide} packets at the start, middle and end of its wide calls"
            chain = [min(wide), *narrow, max(wide) - 1]
            if chain != sorted(chain, reverse=True):
                yield "P2 order of calls", f"run {run} has {wide} wide calls, and {narrow} of the narrow ones"
            held[run, thread] = min(wide) + sum(narrow)
    for source, count in held.items():
        if count > min(calls.made[source].before(read["t1"] + 1e-5), calls.accepted.get(source, count)):
            yield "P1 sum", f"{source} has {count} calls, which is more than were made"


def check_age(calls: Calls, run: int, read: Event, held: dict[Source, int]) -> Iterator[tuple[str, str]]:
    owed = {"P5 caught up": calls.began[run]}
    if read["age_ms"] is not None:
        owed["P4 age"] = max(read["at"], read["t0"]) - read["age_ms"] / 1000
        # A pause can fall between a call's return and its caller's look at the clock.
        if any(t0 < read["t0"] and read["t1"] < t1 for t0, t1 in calls.unpaused):
            owed["P4 age at return"] = read["t1"] - read["waited"] - RETURN_S - read["age_ms"] / 1000
    for check, t in owed.items():
        for source, saved in calls.saved.items():
            if held.get(source, 0) < saved.before(t):
                took = f"at age {read['age_ms']} ms, {1000 * (read['t1'] - read['at']):.1f} ms before the return"
                yield check, f"{source} has {held.get(source, 0)} of {saved.before(t)} calls, {took}"
                return


def check_label(calls: Calls, read: Event) -> Iterator[tuple[str, str]]:
    if not read["fresh"]:
        return
    if read["age_ms"] is None or not 0 <= read["age_ms"] <= FRESH_MS:
        yield "P4 label", f"fresh at age {read['age_ms']} ms"
    if 2 * len({*read["silent"], *read["holding"]}) > calls.setup["replicas"]:
        yield "P4 label", f"fresh with {read['silent']} silent and {read['holding']} holding counts back"
    for replica in set(range(calls.setup["replicas"])) - set(read["silent"]):
        if calls.down_until(f"replica {replica}", read["t0"] - SILENT_S) > read["t1"]:
            yield "P4 silent", f"replica {replica} has been down for {SILENT_S} s, and is not named"


def check_reads(calls: Calls, runs: Runs) -> Iterator[Finding]:
    for run, events in runs.items():
        highest = defaultdict[Source, Steps](Steps)
        for read in sorted((event for event in events if event["kind"] == "read"), key=lambda read: read["t1"]):
            held: dict[Source, int] = {}
            found = [*check_totals(calls, read, held), *check_age(calls, run, read, held), *check_label(calls, read)]
            for source, most in highest.items():
                if held.get(source, 0) < most.before(read["t0"]):
                    found.append(("P2 never falls", f"{source} fell from {most.before(read['t0'])}"))
            for source, count in held.items():
                highest[source].add(read["t1"], count)
            for check, evidence in found:
                who = f"run {run} of replica {calls.replica[run]}{', own memory' * read['local']}"
                kind = "late" if check == "P4 age at return" else "breach"
                yield Finding(check, read["t0"], f"{who}: {evidence}", kind)


def check_outcomes(runs: Runs) -> Iterator[Finding]:
    """The calls of one run may share a stamp."""
    owners: dict[tuple[int, ...], int] = {}
    for run, events in runs.items():
        for event in (event for event in events if event["kind"] == "outcome"):
            if event["outcome"] == REFUSED or (event["outcome"] == SAVED) != bool(event["acks"]):
                yield Finding("P1 outcome", event["t"], f"run {run}: {event}")
            for stamp in map(tuple, event["acks"]):
                if owners.setdefault(stamp, run) != run:
                    yield Finding("P7 stamp", event["t"], f"runs {owners[stamp]} and {run} both got {stamp}")


def floods(runs: Runs) -> dict[int, list[Event]]:
    slots = defaultdict(list)
    for event in (event for events in runs.values() for event in events if event["kind"] == "flooding"):
        slots[event["key"]].append(event)
    return slots


def first_flags(runs: Runs) -> dict[tuple[int, int], Event]:
    """By run and key."""
    return {(run, e["key"]): e for run, events in runs.items() for e in reversed(events) if e["kind"] == "flag"}


def check_false_flags(runs: Runs) -> Iterator[Finding]:
    """A replica that stalls between a report and the record of it can make one flood look old, but not two."""
    sent, old = floods(runs), defaultdict[int, list[Event]](list)
    for run, events in runs.items():
        for flag in (event for event in events if event["kind"] == "flag" and event["key"] not in sent):
            # The first crowd has no dates, so it truly passes when its thread adds it, which may be late.
            check, kind = (
                ("P8 crowd with no dates", "late") if flag["key"] == FIRST_CROWD else ("P8 false flag", "breach")
            )
            yield Finding(check, flag["t"], f"run {run}, crowd {flag['key'] - FIRST_CROWD}: {flag}", kind)
    for (run, key), flag in first_flags(runs).items():
        if key in sent and flag["t"] - (sent[key][0]["began"] + FLOOD_SLOTS) / 1000 > TOO_LATE_S:
            old[run].append(flag)
    for run, flags in old.items():
        for flag in flags:
            if sum(abs(other["t"] - flag["t"]) < TOO_LATE_S for other in flags) > 1:
                delay = flag["t"] - sent[flag["key"]][0]["began"] / 1000
                yield Finding("P8 old traffic", flag["t"], f"run {run}, {delay:.2f} s after the flood: {flag}")


def flag_delays(history: History, calls: Calls, runs: Runs) -> Iterator[tuple[float, int, float]]:
    """For each flood that was added on time in a calm spell, and each replica that listens."""
    flags = first_flags(runs)
    calm = [(fault["t0"] + 1, fault["t1"] - 0.3) for fault in history("fault") if fault["name"] == "calm"]
    for key, slots in floods(runs).items():
        began = slots[0]["began"] / 1000
        on_time = sum(slot["t"] - slot["slot"] / 1000 < ON_TIME_S for slot in slots) == FLOOD_SLOTS
        if on_time and any(t0 < began < t1 for t0, t1 in calm):
            running = {calls.replica[run]: run for run, t in calls.began.items() if t < began}
            for replica in range(calls.setup["replicas"] - 1):
                yield began, replica, flags.get((running[replica], key), {"t": math.inf})["t"] - began


def find(history: History, runs: Runs) -> Iterator[Finding]:
    calls = Calls(history, runs)
    yield from check_reads(calls, runs)
    yield from check_outcomes(runs)
    yield from check_false_flags(runs)
    yield from check_crashes(history)
    for began, replica, delay in flag_delays(history, calls, runs):
        if delay > DETECT_S:
            yield Finding("P8 in 50 ms", began, f"{delay * 1000:.0f} ms at replica {replica}", "late")
    for settle in history("settle"):
        if not settle["agreed"]:
            yield Finding("P3 agree", settle["t"], str(settle["reads"]))
    if not list(history("end")) or not calls.saved:
        yield Finding("makes progress", max(calls.began.values()), "the run did not finish, or saved nothing")


def report(folder: Path, no_deadlines: bool) -> int:
    """Gives the exit status."""
    history = open_history(folder / "history")
    runs = {run["run"]: events_of(folder, run["run"]) for run in history("run")}
    events = [event for events in runs.values() for event in events]
    outcomes, reads = ([e for e in events if e["kind"] == kind] for kind in ("outcome", "read"))
    print("faults:", tally(Counter(fault["name"] for fault in history("fault"))))
    print("nodes:", tally(Counter(event["action"] for event in history("node"))))
    print("publishes:", tally(Counter(("saved", "refused late", "unknown")[e["outcome"]] for e in outcomes)), end=", ")
    print(sum(event["refused"] for event in outcomes), "refused")
    print("reads:", tally(Counter("fresh" if read["fresh"] else "stale" for read in reads)), end="; ")
    print(sum(bool(read["holding"]) for read in reads), "named holders")
    print("clean stops:", tally(Counter("saved" if e["saved"] else "unsaved" for e in events if "saved" in e)))
    settles = [settle["t1"] - settle["t"] for settle in history("settle")]
    print(f"comparisons of all keys at all replicas: {len(settles)}, agreed after {spread_ms(settles)} ms")
    delays = [delay for _, _, delay in flag_delays(history, Calls(history, runs), runs)]
    print(f"floods: {len(floods(runs))}, with {len(first_flags(runs))} flags;", end=" ")
    print(f"{len(delays)} flags were due in the calm, and came after {spread_ms(delays)} ms (median/p99/most)")
    return print_findings(history, list(find(history, runs)), no_deadlines)
