"""The checks with a time bound.

A miss is called starved only if the wait for a core is enough to explain it. For a flag, or for the return to normal,
the replica must also have reported a weakness.
"""

import math
from collections.abc import Iterator

from exactness import Facts, Finding
from record import FIRST_FLOOD_KEY, HOLD_S, Event, History

DETECT_S = 0.05
TICK_S = 0.01
TOO_LATE_S = 1
END_S = HOLD_S + 2
SAY_SO_S = 2
GROWTH_SHARE, GROWTH_BYTES = 0.05, 4 << 20  # Together, what the last third of a long overload may add.
# A host that makes a path wait for this share of the time rightly goes on reporting these.
STARVED_SHARE, CAUSES_OF_WAITS = 0.02, {"late_signals", "late_rates", "long_intervals", "clock_error"}
CLOCK_S = 0.002  # An alert's time is cut to a millisecond, and converted from the wall clock.


def path_wait(waits: dict[str, float], replica: int, needed: float = 0.5) -> float:
    """The wait for a core along a path: the needed share of ingresses, each hop's worst node, and the replica."""

    def of(role: str) -> list[float]:
        return [wait for node, wait in waits.items() if node.startswith(role)] or [0]

    hops = sum(max(of(role)) for role in ("switch", "leaf", "aggregator"))
    ingresses = sorted(of("replica"))
    return ingresses[math.ceil(min(needed, 1) * len(ingresses)) - 1] + hops + waits.get(f"replica {replica}", 0)


def offered_as_planned(flood: Event) -> bool:
    """Whether all of it reached the ingresses, with its first 30 slots on time. A long flood may slip a little."""
    on_pace = flood["slots"][29] - flood["slots"][0] < (0.030 if len(flood["slots"]) < 100 else 0.036)
    return bool(on_pace and not flood["dropped"])


def flagged_at(answer: Event, key: int) -> float:
    return float(min((alert["started"] for alert in answer["alerts"] if alert["key"] == key), default=math.inf))


def check_floods(history: History, _: Facts) -> Iterator[Finding]:
    for flood in filter(offered_as_planned, history("flood")):
        began, what = flood["slots"][0], f"{flood['share']} times the limit ({flood['during']})"
        ingress_waits = sorted(wait for node, wait in flood["waits"].items() if node.startswith("replica"))
        # A late ingress has counts with a longer interval, which can thin a brief flood to under the limit.
        thinned = flood["share"] < 2 and ingress_waits[len(ingress_waits) * 9 // 10] > TICK_S
        said = {answer["replica"]: answer for answer in flood["said"]}
        for answer in flood["late"]:
            delay, own = flagged_at(answer, flood["key"]) - began, said.get(answer["replica"])
            wait = path_wait(flood["waits"], answer["replica"], 1 / flood["share"])
            who = f"replica {answer['replica']}, {what}, {wait * 1000:.0f} ms without a core"
            if delay == math.inf:
                is_reported = own is not None and not calls_sure(own, flood["pps"])
                if not is_reported:
                    yield Finding("P9 missed in silence", began, f"{what}: {own}", "late")
                if flood["owed"]:
                    yield Finding(
                        "P8 missed", began, who, "starved" if is_reported and (thinned or wait > 0.3) else "late"
                    )
            elif delay > DETECT_S and flood["timed"]:
                is_reported = own is not None and not at_full_strength(own)
                who += "" if is_reported else ", and no weakness reported"
                kind = "starved" if is_reported and delay - wait <= DETECT_S else "late"
                yield Finding("P8 in 50 ms", began, f"{delay * 1000:.0f} ms at {who}", kind)


def check_alert_times(history: History, _: Facts) -> Iterator[Finding]:
    """Detection times are the replicas' own, so hold them against what an earlier call showed."""
    for flood in history("flood"):
        key, began = flood["key"], flood["slots"][0]
        for early, late in zip(flood["early"], flood["late"]):
            claimed = flagged_at(late, key) + CLOCK_S
            unseen = early["status"] == 200 and flagged_at(early, key) == math.inf
            if claimed < began or (unseen and claimed < early["t0"]):
                kind = (
                    "starved" if began < claimed > early["t0"] - path_wait(flood["waits"], late["replica"]) else "late"
                )
                yield Finding("P8 true time", began, f"replica {late['replica']} dates its alert too early", kind)


def check_false_alerts(history: History, _: Facts) -> Iterator[Finding]:
    """A false alert is a wrong answer, however slow the machine is."""
    first_ledger = next(iter(history("setup")))["first_ledger"]
    seen = set()
    for answer in history("alerts"):
        for alert in answer["alerts"]:
            identity = (answer["replica"], alert["key"], round(alert["started"], 1))
            if not FIRST_FLOOD_KEY <= alert["key"] < first_ledger and identity not in seen:
                seen.add(identity)
                evidence = f"replica {answer['replica']} flagged key {alert['key']} at {alert['peak_pps']:.0f} pps"
                yield Finding("P8 false alert", alert["started"], evidence)


def check_old_alerts(history: History, facts: Facts) -> Iterator[Finding]:
    """So is an alert that comes a second after its traffic. A replica cannot have raised one while it was paused."""
    ended = {sent["key"]: sent["slots"][-1] for sent in history("traffic")}
    for answer in history("alerts"):
        for alert in answer["alerts"]:
            raised = facts.down_until(f"replica {answer['replica']}", alert["started"] - CLOCK_S)
            if (delay := raised - ended.get(alert["key"], math.inf)) > TOO_LATE_S:
                evidence = f"replica {answer['replica']} flagged key {alert['key']} {delay:.2f} s after its traffic"
                yield Finding("P8 old traffic", raised, evidence)


def check_endings(history: History, _: Facts) -> Iterator[Finding]:
    for ending in history("ending"):
        for answer in ending["answers"]:
            if answer["active"] != 0:
                yield Finding("P8 alert ends", ending["t"], f"{ending['during']}: {answer}", "late")


def agreed(comparison: Event) -> bool:
    return bool(comparison["digests"][0] and len(set(comparison["digests"])) == 1 and not comparison["behind"])


def check_convergence(history: History, _: Facts) -> Iterator[Finding]:
    for settle in history("settle"):
        first, last = settle["rounds"][0], settle["rounds"][-1]
        if not agreed(last):
            yield Finding("P3 agree", settle["t"], f"{settle['during']}: {set(last['digests'])}, {last['behind']=}")
        elif last is not first:
            wait = max(path_wait(settle["waits"], replica) for replica in settle["replicas"])
            excess = last["t"] - settle["t"] - 1
            evidence = f"{settle['during']}: agreed after {1 + excess:.1f} s, {wait:.2f} s without a core"
            yield Finding("P3 in 1 s", settle["t"], evidence, "starved" if excess <= wait else "late")


def cluster_causes(causes: list[str]) -> list[str]:
    """Leaves out those of the inputs, which this program's own pauses in its traffic bring about."""
    return [cause for cause in causes if not cause.startswith(("sflow_", "input_"))]


def at_full_strength(answer: Event) -> bool:
    return not answer["detection"] or answer["detection"]["state"] == "full"


def weakened(answer: Event) -> bool:
    return not at_full_strength(answer) and bool(cluster_causes(answer["detection"]["causes"]))


def sure_pps(answer: Event) -> float:
    return float(((answer["detection"] or {}).get("sure") or {}).get("packets_per_s") or math.inf)


def calls_sure(answer: Event, pps: float) -> bool:
    """A rate that is stated beside a silent ingress is of the other ingresses' traffic."""
    if at_full_strength(answer):
        return True
    return sure_pps(answer) <= pps * 1.001 and "silent_ingress" not in answer["detection"]["causes"]


def states_sure_rate(answer: Event) -> bool:
    """Only a blind replica may give none. Its metric is read a moment later, so the two need not be equal."""
    blind = answer["detection"]["state"] == "blind"
    return blind == (sure_pps(answer) == math.inf) and any(float(rate) > 0 for rate in answer["metric_sure"])


def check_warnings(history: History, _: Facts) -> Iterator[Finding]:
    for warning in history("warning"):
        if not any(line.startswith("!") for line in warning["printed"].splitlines()):
            yield Finding("P9 says so", warning["t"], f"{warning['during']}: status: {warning['printed']}", "late")
        for answer in warning["answers"]:
            evidence = f"{warning['during']}: {answer}"
            if not (weakened(answer) and answer["problems"] and cluster_causes(answer["metric_causes"])):
                starved = warning["waits"].get(f"replica {answer['replica']}", 0) > SAY_SO_S / 2
                yield Finding("P9 says so", warning["t"], evidence, "starved" if starved else "late")
            elif not states_sure_rate(answer):
                yield Finding("P9 sure rate", warning["t"], evidence, "late")


def check_other_shards(history: History, _: Facts) -> Iterator[Finding]:
    for read in history("other_shard"):
        if not read["fresh"]:
            yield Finding("shards apart", read["t"], f"{read['during']}: key {read['key']} was never fresh", "late")


def is_calm(answer: Event) -> bool:
    return bool(answer["fresh"] and answer["active"] == 0 and not answer["holding"])


def recovered(answer: Event) -> bool:
    return is_calm(answer) and not cluster_causes(answer["detection"]["causes"])


def check_recovery(history: History, _: Facts) -> Iterator[Finding]:
    for recovery in history("recovery"):
        for answer in recovery["answers"]:
            if not recovered(answer):
                causes = set(cluster_causes((answer["detection"] or {}).get("causes", [])))
                only_late = causes and causes <= CAUSES_OF_WAITS and is_calm(answer)
                waited = path_wait(recovery["waits"], answer["replica"], 1) / (answer["t1"] - recovery["t"])
                kind = "starved" if only_late and waited > STARVED_SHARE else "late"
                yield Finding("P10 recovers", recovery["t"], f"{recovery['during']}: {waited=:.3f}, {answer}", kind)


def check_memory(history: History, _: Facts) -> Iterator[Finding]:
    """Buffers may fill in the first two thirds of a long overload. After that, no node may grow much."""
    for overload in history("overload"):
        full_by = overload["t0"] + (overload["t1"] - overload["t0"]) * 2 / 3
        most: dict[str, int] = {}
        for sample in history("usage"):
            node, memory = sample["node"], sample["memory"]
            if sample["t"] < full_by:
                most[node] = max(most.get(node, 0), memory)
            elif sample["t"] < overload["t1"] and memory > most[node] * (1 + GROWTH_SHARE) + GROWTH_BYTES:
                evidence = f"{overload['during']}: {node} grew from {most[node] >> 20} to {memory >> 20} MiB"
                yield Finding("P10 memory", sample["t"], evidence, "late")
