"""The checks of a record of tests/hosts/region_record.py. Lateness is printed, and fails nothing."""

import math
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterator

import bans
import deadlines
import exactness
from exactness import Facts, Finding
from record import FIRST_FLOOD_KEY, Event, History
from report import print_findings, read_outcome, spread_ms, tally

LIMIT_PPS = 12_000
SLOT_S = 0.002
CLOCK_S = 0.001
OWED_SLOTS = 20


def check_ages(history: History, _: Facts) -> Iterator[Finding]:
    """Totals hold only saved updates. So an answer has all that any replica had answered by its stated age."""
    times: dict[int, list[float]] = defaultdict(list)
    most: dict[int, list[int]] = defaultdict(lambda: [0])
    reads = sorted((read for read in history("read") if read["status"] == 200), key=lambda read: read["t1"])
    for read in reads:
        for key, _, packets in read["totals"]:
            since = -math.inf if read["age_ms"] is None else read["t0"] - read["age_ms"] / 1000 - CLOCK_S
            if packets < (owed := most[key][bisect_left(times[key], since)]):
                label = f"{read_outcome(read)} at {read['age_ms']} ms, local={read['local']}"
                evidence = f"replica {read['replica']}, {label}: key {key} has {packets} of {owed}"
                yield Finding("P4 age, by other answers", read["t0"], evidence)
            if packets > most[key][-1]:
                times[key].append(read["t1"])
                most[key].append(packets)


def check_routers_counts(history: History, _: Facts) -> Iterator[Finding]:
    """Only an ingress that was killed, or whose input overflowed, may lose any."""
    before: dict[int, int] = {}
    for settle in history("settle"):
        if settle["agreed_s"] > 1:
            kind = "breach" if settle["agreed_s"] > 28 else "late"
            yield Finding("P3 converge", settle["t"], f"after {settle['agreed_s']:.1f} s", kind)
        sent, owed = Counter[int](), Counter[int]()
        for key, ingress, packets in settle["sent"]:
            sent[key] += packets
            owed[key] += packets * (ingress not in settle["harmed"])
        totals = {key: packets for key, _, packets in settle["totals"] or []}
        for key in sent:
            if not owed[key] <= (added := totals.get(key, 0) - before.get(key, 0)) <= sent[key]:
                yield Finding("P1 once", settle["t"], f"key {key} gained {added}, not {owed[key]} to {sent[key]}")
        before |= totals


def offered_pps(flood: Event) -> float:
    """The most that it kept up for 40 ms."""
    slots = flood["slots"]
    span = min((last - first for first, last in zip(slots, slots[OWED_SLOTS:])), default=math.inf)
    return float(sum(flood["shares"].values()) * LIMIT_PPS * OWED_SLOTS * SLOT_S / span)


def refusals_at_start(history: History) -> Iterator[Event]:
    """Those of a run that has yet to list its alerts. A later 503 has another cause, and excuses no miss."""
    serving: set[tuple[int, int]] = set()
    for answer in history("alerts"):
        if answer["status"] == 200:
            serving.add((answer["replica"], answer["life"]))
        elif answer["status"] == 503 and (answer["replica"], answer["life"]) not in serving:
            yield answer


def outcomes(history: History, facts: Facts) -> Iterator[tuple[Event, int, str, float]]:
    """For each flood and each replica that was not killed around it: what came of it, and after how long."""
    flags = {
        (answer["replica"], alert["key"]): alert["started"]
        for answer in reversed(list(history("alerts")))
        for alert in answer["alerts"]
    }
    said = list(history("said"))
    refusals = list(refusals_at_start(history))
    stops = [event for event in history("node") if event["action"] == "stop"]
    for flood in history("traffic"):
        began, ended, pps = flood["slots"][0], flood["slots"][-1], offered_pps(flood)
        near = [each for each in said if began < each["t1"] and each["t0"] < ended + deadlines.SAY_SO_S]
        for replica in range(sum(node.startswith("replica") for node in facts.down)):
            name, own = f"replica {replica}", [each for each in near if each["replica"] == replica]
            is_killed = any(stop["node"] == name and began < stop["t"] < ended + 2 for stop in stops)
            if (replica, flood["key"]) in flags:
                yield flood, replica, "flagged", flags[replica, flood["key"]] - began
            elif pps < 1.5 * LIMIT_PPS or is_killed or facts.down_until(name, began) > began or not own:
                yield flood, replica, "not judged", 0
            elif any(each["replica"] == replica and ended < each["t0"] < ended + 2 for each in refusals):
                yield flood, replica, "missed while catching up", 0
            elif all(deadlines.calls_sure(each, pps) for each in own):
                yield flood, replica, "missed in silence", 0
            else:
                yield flood, replica, "missed and reported", 0


def check_misses(history: History, facts: Facts) -> Iterator[Finding]:
    for flood, replica, outcome, delay in outcomes(history, facts):
        evidence = f"replica {replica}, key {flood['key']} by {flood['ingresses']}"
        if outcome == "missed in silence":
            yield Finding("P9 missed in silence", flood["slots"][0], evidence)
        elif delay < -deadlines.CLOCK_S:
            yield Finding("P8 flag before its flood", flood["slots"][0], evidence)


def check_unsent_floods(history: History, _: Facts) -> Iterator[Finding]:
    sent = {flood["key"] for flood in history("traffic")}
    for answer in history("alerts"):
        for alert in answer["alerts"]:
            if alert["key"] >= FIRST_FLOOD_KEY and alert["key"] not in sent and list(history("end")):
                yield Finding("P8 false alert", alert["started"], f"replica {answer['replica']}: {alert}")


CHECKS = (
    exactness.check_reads,
    exactness.check_silence,
    exactness.check_publishes,
    exactness.check_settled_totals,
    exactness.check_processes,
    deadlines.check_false_alerts,
    deadlines.check_old_alerts,
    bans.check_bans,
    check_ages,
    check_routers_counts,
    check_misses,
    check_unsent_floods,
)


def report(history: History) -> int:
    """Gives the exit status."""
    facts = Facts(history)
    print("publishes, by status:", tally(Counter(call["status"] for call in history("publish"))))
    print("reads:", tally(Counter(map(read_outcome, history("read")))))
    print("fresh, by bound:", tally(Counter(f"at {r['bound_ms']}" for r in history("read") if r.get("fresh"))))
    print("detection:", tally(Counter((each["detection"] or {}).get("state") for each in history("said"))))
    print(f"banned: {len({prefix for prefix, *_ in bans.sightings(history)})} of {len(bans.victims(history))} victims")
    results = list(outcomes(history, facts))
    for fault in history("fault"):
        own = [each for each in results if fault["t0"] < each[0]["slots"][0] < fault["t1"]]
        delays = spread_ms([delay for _, _, outcome, delay in own if outcome == "flagged"])
        print(f"{fault['name']}: {tally(Counter(outcome for _, _, outcome, _ in own))}; after {delays} ms")
    return print_findings(history, [each for check in CHECKS for each in check(history, facts)], no_deadlines=True)
