"""The checks of a record of features.py. A wave lists the flags and bans that its traffic deserves."""

import math
from collections import Counter
from collections.abc import Iterator

import operation_checks
from bans import SLACK_S, Hearing
from exactness import Finding
from operation_checks import may_be_last
from record import FLOWS_LINGER_S, CONFIRM_S, PACKET_BYTES, Event, History
from report import print_findings, spread_ms, tally

PROOF_S = CONFIRM_S / 3  # No flood has more than three times its limit.


def check_watches(history: History) -> Iterator[Finding]:
    flags = {name: wave for wave in history("wave") for name in wave["flags"]}
    bans = {prefix: wave for wave in history("wave") for prefix in wave["bans"]}
    offered = {0: 0} | {call["edition"]: call["t0"] for call in history("apply") if call["outcome"] != "refused"}
    hearing = Hearing(history)
    for watch in history("watch"):
        t0, t1, where = watch["t0"], watch["t1"], f"at replica {watch['replica']}"
        for name, edition, started in watch["flags"]:
            if name not in flags or t1 < flags[name]["t0"]:
                yield Finding("P8 false flag", started, f"{name} {where}")
            elif started > flags[name]["t1"] + 1:
                yield Finding("P8 flag after its traffic", started, f"{name} {where}", "late")
            if t1 < offered.get(edition, math.inf):
                yield Finding("refused rules are unused", t0, f"edition {edition} flagged {name} {where}")
        for prefix, diverted in watch["bans"].items():
            if prefix not in bans or t1 < bans[prefix]["t0"] + PROOF_S:
                yield Finding("P11 no proof", t0, f"{prefix} is banned {where}")
            elif diverted != bans[prefix]["bans"][prefix]:
                yield Finding("P11 response", t0, f"{prefix} is {'diverted' if diverted else 'dropped'} {where}")
            elif hearing.past_linger(prefix, bans[prefix]["t1"], t0, FLOWS_LINGER_S) > SLACK_S:
                yield Finding("P11 ban ends", t0, f"{prefix} is still banned {where}", "late")


def check_counts(history: History) -> Iterator[Finding]:
    """Each report went to two replicas."""
    sent = {prefix: packets for wave in history("wave") for prefix, packets in wave["packets"].items()}
    for count in history("count"):
        for prefix, (size, packets) in count["totals"].items():
            if packets > sent[prefix] or size != packets * PACKET_BYTES:
                yield Finding("P1 counted once", count["t0"], f"{prefix} has {size, packets} of {sent[prefix]} packets")


def shortfall(owed: Event) -> Iterator[tuple[str, str]]:
    """What a whole cluster has yet to show, of all that it has been asked."""
    if (least := min(owed["revisions"])) < owed["revision"]:
        yield "every node follows", f"one has revision {least} of {owed['revision']}"
    for watch in owed.get("watched", []):
        flagged = {name for name, edition, _ in watch["flags"] if edition >= owed["edition"]}
        if missed := set(owed["wave"]["flags"]) - flagged:
            yield "P8 flagged", f"replica {watch['replica']} lacks {sorted(missed)} by edition {owed['edition']}"
        if missed := set(owed["wave"]["bans"]) - set(watch["bans"]):
            yield "P11 victim is banned", f"replica {watch['replica']} lacks {sorted(missed)}"
    for prefix, packets in owed["wave"]["packets"].items() if "totals" in owed else ():
        if (counted := owed["totals"].get(prefix, [0, 0])[1]) < packets:
            yield "P1 all counted", f"{prefix} has {counted} of {packets} packets"


def check_owed(history: History) -> Iterator[Finding]:
    return (Finding(check, owed["t"], evidence) for owed in history("owed") for check, evidence in shortfall(owed))


def check_revisions(history: History) -> Iterator[Finding]:
    """Just after a restore or a loss, the witnesses may lack the last revision until a node gives it back."""
    applies, highest = list(history("apply")), Counter[tuple[str, int]]()
    for call in applies:
        if call["flawed"] and call["outcome"] != "refused":
            yield Finding("bad rules are refused", call["t0"], f"edition {call['edition']} is {call['outcome']}")
    first = next((event["digest"] for event in history("founded")), None)
    for join in history("join"):
        if join["digest"] and all(
            join["digest"] != a.get("digest", first) for a in may_be_last(applies, join["t0"], join["t1"], [])
        ):
            yield Finding("join gives the last revision", join["t0"], join["printed"])
    for answer in history("revision"):
        run = answer["node"], answer["life"]
        if answer["revision"] < highest[run]:
            yield Finding("no earlier revision", answer["t0"], f"{run}: {answer['revision']} after {highest[run]}")
        highest[run] = answer["revision"]


def find(history: History) -> list[Finding]:
    return [each for check in (check_watches, check_counts, check_owed, check_revisions) for each in check(history)]


def report(history: History) -> int:
    """Gives the exit status."""
    operation_checks.print_coverage(history)
    for kind in ("apply", "join"):
        print(f"{kind}:", tally(Counter(f"with {call['status']}" for call in history(kind))))
    print("flagged:", len({flag[0] for watch in history("watch") for flag in watch["flags"]}), end=", ")
    print("banned:", len({prefix for watch in history("watch") for prefix in watch["bans"]}))
    print("a whole wave took", spread_ms([owed["t1"] - owed["t"] for owed in history("owed")]), "ms (median/p99/most)")
    return print_findings(history, operation_checks.find(history) + find(history), no_deadlines=False)
