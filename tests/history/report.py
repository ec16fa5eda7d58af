"""Runs every check on a history, and prints what the run did and what was found."""

import math
from collections import Counter, defaultdict

import bans
import deadlines
import exactness
import orders
from exactness import Facts, Finding
from record import Event, History

CHECKS = (
    exactness.check_reads,
    exactness.check_early_flags,
    exactness.check_silence,
    exactness.check_publishes,
    exactness.check_settled_totals,
    exactness.check_sprays,
    exactness.check_processes,
    deadlines.check_convergence,
    deadlines.check_floods,
    deadlines.check_alert_times,
    deadlines.check_false_alerts,
    deadlines.check_old_alerts,
    deadlines.check_endings,
    deadlines.check_warnings,
    deadlines.check_other_shards,
    deadlines.check_recovery,
    deadlines.check_memory,
    bans.check_bans,
    orders.check_orders,
)
PERIODS = 6


def find(history: History) -> list[Finding]:
    """What an older release did before an upgrade is not judged, but all that it saved is owed."""
    facts = Facts(history)
    since = max((fault["t0"] for fault in history("fault") if fault["name"] == "upgrade"), default=-math.inf)
    return [finding for check in CHECKS for finding in check(history, facts) if finding.t >= since]


def spread_ms(seconds: list[float]) -> str:
    ordered = sorted(seconds) or [math.nan]
    return "/".join(f"{ordered[int((len(ordered) - 1) * share)] * 1000:.1f}" for share in (0.5, 0.99, 1))


def tally(counts: Counter[object]) -> str:
    return ", ".join(f"{count} {name}" for name, count in counts.most_common())


def read_outcome(read: Event) -> str:
    return ("fresh" if read["fresh"] else "stale") if read["status"] == 200 else f"status {read['status']}"


def print_coverage(history: History) -> None:
    outcomes = {200: "saved", 503: "refused", 504: "timed out", 0: "unanswered"}
    print("faults:", tally(Counter(fault["name"] for fault in history("fault"))))
    print("nodes:", tally(Counter(event["action"] for event in history("node"))))
    print("publishes:", tally(Counter(outcomes.get(call["status"], "other") for call in history("publish"))))
    for title, local in (("reads:", False), ("reads of own memory:", True)):
        print(title, tally(Counter(read_outcome(read) for read in history("read") if read["local"] == local)))
    print("comparisons of all replicas:", sum(1 for _ in history("settle")))
    outranked = [event["before"] != event["after"] for event in history("outranked")]
    print(f"replicas that took a new life while running: {sum(outranked)} of {len(outranked)} tries")
    print_sprays(list(history("spray")))
    said = [answer["detection"] for warning in history("warning") for answer in warning["answers"]]
    print("warnings:", tally(Counter(cause for detection in said if detection for cause in detection["causes"])))
    for claim in history("claim"):
        rates = sorted(map(deadlines.sure_pps, claim["answers"]))
        causes = {cause for answer in claim["answers"] for cause in answer["metric_causes"]}
        print(f"sure from {rates[0]:.0f} to {rates[-1]:.0f} pps in {claim['during']}:", *sorted(causes))
    banned = {prefix for prefix, *_ in bans.sightings(history)}
    print(f"addresses banned: {len(banned)}, of {len(bans.victims(history))} that were over the limit")
    recoveries = [max(answer["t1"] for answer in each["answers"]) - each["t"] for each in history("recovery")]
    print(f"returns to normal, with all alerts ended: {len(recoveries)}, after {spread_ms(recoveries)} ms")
    for title, timed in (("floods", True), ("floods with no deadline", False)):
        print_floods(title, [flood for flood in history("flood") if flood["timed"] == timed])


def print_sprays(sprays: list[Event]) -> None:
    sent, dropped = sum(spray["sent"][-1][1] for spray in sprays), sum(spray["dropped"] for spray in sprays)
    polls = [poll for spray in sprays for poll in spray["polls"]]
    drains = [max(0, spray["polls"][-1]["t1"] - spray["t"]) for spray in sprays]
    print(f"sprays: {len(sprays)}, of {sent} datagrams, {dropped} dropped by the kernel;", end=" ")
    print(f"{sum(bool(poll['holding']) for poll in polls)} of {len(polls)} reads named holders;", end=" ")
    print(f"drained after {spread_ms(drains)} ms")


def print_floods(title: str, floods: list[Event]) -> None:
    offered = list(filter(deadlines.offered_as_planned, floods))
    delays = [deadlines.flagged_at(a, f["key"]) - f["slots"][0] for f in offered for a in f["late"]]
    flags = [delay for delay in delays if delay < math.inf]
    print(
        f"{title}: {len(offered)} of {len(floods)} offered as planned; {len(flags)} of {len(delays)} flags raised,",
        end=" ",
    )
    print(f"after {spread_ms(flags)} ms (median/p99/most)")


def print_trends(history: History, began: float) -> None:
    """For each sixth of the run: latency in its calm spells, and the most that node 0 of each role used."""
    samples = [sample for sample in history("usage") if sample["node"].endswith(" 0")]
    length = max((sample["t"] for sample in samples), default=began) - began + 1e-3
    calm = [(fault["t0"] + 0.5, fault["t1"]) for fault in history("fault") if fault["name"] == "calm"]
    rows: dict[str, list[list[float]]] = defaultdict(lambda: [[] for _ in range(PERIODS)])

    def add(row: str, t: float, value: float) -> None:
        rows[row][min(PERIODS - 1, int((t - began) / length * PERIODS))].append(value)

    for sample in samples:
        add(f"{sample['node']} memory MiB", sample["t"], sample["memory"] / 2**20)
        add(f"{sample['node']} descriptors", sample["t"], sample["descriptors"])
        if sample["disk"]:
            add(f"{sample['node']} disk MiB", sample["t"], sample["disk"] / 2**20)
    for kind in ("publish", "read"):
        for call in history(kind):
            if call["status"] == 200 and any(t0 < call["t0"] < t1 for t0, t1 in calm):
                add(f"calm {kind} ms", call["t0"], call["t1"] - call["t0"])
    print(f"by sixth of {length:.0f} s:")
    for row, periods in sorted(rows.items()):
        cells = [(spread_ms(p) if row.endswith(" ms") else f"{max(p):.1f}") if p else "-" for p in periods]
        print(f"  {row:22}", *(f"{cell:>15}" for cell in cells))
    cpu = {(sample["node"], sample["life"]): sample["cpu_s"] for sample in history("usage")}
    print(f"cores used by the nodes: {sum(cpu.values()) / length:.1f}")


def print_findings(history: History, found: list[Finding], no_deadlines: bool) -> int:
    """Gives the exit status."""
    faults = list(history("fault"))
    groups: dict[tuple[str, str], list[Finding]] = defaultdict(list)
    for finding in found:
        groups[finding.kind, finding.check].append(finding)
    for (kind, check), findings in sorted(groups.items()):
        print(f"{kind.upper()}: {check}, {len(findings)} times")
        by_second = {int(finding.t): finding for finding in findings}
        for finding in list(by_second.values())[: 3 if kind == "starved" else 10]:
            fault = max(((f["t0"], f["name"]) for f in faults if f["t0"] <= finding.t), default=(0, "the start"))[1]
            print(f"  t={finding.t:.3f}, in or after {fault}: {finding.evidence}")
    failed = any(kind == "breach" or (kind == "late" and not no_deadlines) for kind, _ in groups)
    print("FAILED" if failed else "PASSED")
    return int(failed)


def report(history: History, no_deadlines: bool) -> int:
    """Gives the exit status."""
    began = next(iter(history("setup")))["t"]
    print_coverage(history)
    print_trends(history, began)
    return print_findings(history, find(history), no_deadlines)
