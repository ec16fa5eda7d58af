"""Judges a record of site_routers.py. Lines that begin with a dash are for a person to read beside the faults."""

import itertools
from collections import defaultdict
from collections.abc import Iterator
from datetime import datetime

LIMIT, LINGER_S, EXEMPT_S = 20_000, 13, 8
Events = dict[str, list[dict]]


def reports(events: Events) -> Iterator[tuple[float, int, int]]:
    """When each replica said that it had left out more packets, and how many."""
    seen: dict[tuple[int, int], int] = defaultdict(int)
    for one in events["status"]:
        life = one["replica"], one["life"]
        if one["left_out"] > seen[life]:
            yield one["t1"], one["replica"], one["left_out"] - seen[life]
            seen[life] = one["left_out"]


def stalled(events: Events, start: float, end: float) -> float:
    """For how long the recorder itself sent no traffic between these times."""
    return sum(max(0, min(end, one["t1"]) - max(start, one["t0"])) for one in events["stall"])


def check_totals(events: Events) -> Iterator[tuple[float, str]]:
    totals = events["totals"][0]["totals"]
    if any(one["totals"] != totals for one in events["totals"]):
        yield events["totals"][0]["t1"], "The replicas' totals differ."
    deaths = [one["t1"] for one in events["killed"] + events["stopped"] if one["node"][0] == "replica"]
    said = [when for when, _, _ in reports(events)]
    for router, marks in itertools.groupby(sorted(events["mark"], key=lambda m: m["router"]), lambda m: m["router"]):
        for share, run in itertools.groupby(marks, lambda mark: totals[mark["prefix"]] / mark["packets"]):
            times = [mark["t1"] for mark in run]
            text = f"{router} counted {share:g} times for {times[-1] - times[0]:.1f} s, in {len(times)} marks."
            if share != 1:
                is_known = any(times[0] - 5 < when < times[-1] + 30 for when in deaths + said)
                yield times[0], "- " * (share < 1 and is_known) + text
    for when, replica, packets in reports(events):
        yield when, f"- Replica {replica} left out {packets} packets."


def check_harmless(events: Events) -> Iterator[tuple[float, str]]:
    victims = {one["victim"] for one in events["flood"]} | {one[:-3] for one in events["began"][0]["standing"]}
    flooded = {victim[:-1] + "0/24" for victim in victims}
    flooded |= {f"{victim}/32" for victim in victims}
    for kind, field in (("alerts", "prefixes"), ("bans", "bans"), ("paths", "announcers")):
        first = {name: one["t1"] for one in reversed(events[kind]) for name in one[field] if name not in flooded}
        yield from ((when, f"The harmless {name} is among the {kind}.") for name, when in first.items())


def check_bans(events: Events) -> Iterator[tuple[float, str]]:
    for prefix in events["began"][0]["standing"]:
        unbans = [one for one in events["unban"] if one["prefix"] == prefix]
        looks = [one for one in events["paths"] if one["t1"] < events["calm"][0]["t1"]]
        for has, run in itertools.groupby(looks, lambda look: prefix in look["announcers"]):
            times = [look["t1"] for look in run]
            if not has:
                is_ordered = any(one["t0"] < times[0] < one["t1"] + 20 for one in unbans)
                is_calm = stalled(events, times[0] - LINGER_S, times[0]) > LINGER_S / 2
                dead = {tuple(one["node"]) for one in events["killed"] if 0 < times[0] - one["t1"] < 30}
                has_no_actor = dead >= {("replica", id) for id in range(3)}
                text = f"The router lacked {prefix} for {times[-1] - times[0]:.1f} s."
                yield times[0], "- " * (is_ordered or is_calm or has_no_actor) + text
        for unban in (one for one in unbans if one["code"] == 200):
            during = [look for look in looks if unban["t1"] + 3 < look["t0"] and look["t1"] < unban["t0"] + EXEMPT_S]
            if late := [look for look in during if prefix in look["announcers"]]:
                yield late[0]["t1"], f"Actors {late[0]['announcers'][prefix]} announced {prefix} after its unban."
    if left := events["paths"][-1]["announcers"]:
        yield events["paths"][-1]["t1"], f"Bans outlasted their floods: {left}"


def check_records(events: Events) -> Iterator[tuple[float, str]]:
    listed = events["attacks"][0]["attacks"]
    for flood in events["flood"]:
        records = [one for one in listed if one["prefix"] == flood["victim"][:-1] + "0/24"]
        start, end = flood["wall"] - flood["t1"] + flood["t0"], flood["wall"]
        name = f"The flood on {flood['victim']} through {flood['routers']}"
        if stalled(events, flood["t0"], flood["t1"]) > 0.3:
            continue
        if len(records) != 1:
            yield flood["t0"], "- " * (not records) + f"{name} has {len(records)} records."
        for one in records:
            early, late = (
                datetime.fromisoformat(one[key] or "2100-01-01Z").timestamp() for key in ("started", "ended")
            )
            peak, missing = one["peak"]["packets_per_s"] / flood["pps"], one.get("missing_ingresses")
            text = (
                f"{name} has {one['victim']}, {early - start:+.2f} s, {late - end:+.2f} s, peak {peak:.2f}, {missing}."
            )
            # A late step and the next can share one window of 20 ms.
            if one["victim"] not in (None, flood["victim"]) or early < start - 1 or late > end + 1 or peak > 2.5:
                yield flood["t0"], text
            elif early > start + 0.5 or late < end - 0.5 or not 0.6 < peak < 1.3 or not one["victim"]:
                yield flood["t0"], f"- {text}"


def report(record: list[dict]) -> int:
    events: Events = defaultdict(list)
    for event in record:
        events[event["what"]].append(event)
    lines = [line for check in (check_totals, check_harmless, check_bans, check_records) for line in check(events)]
    lines += [(one["t1"], f"No recovery: {one['text']}") for one in events["recovery"] if not one["ok"]]
    lines += [(one["t1"], f"{one['node']} died: {one['text']}") for one in events["died"]]
    breaches = sum(not text.startswith("-") for _, text in lines)
    for one in events["fault"] + events["heal"] + events["stopped"] + events["unban"] + events["apply"]:
        said = [one[key] for key in ("what", "name", "node", "prefix", "code") if key in one]
        lines.append((one["t1"], f"-- {' '.join(map(str, said))} {list(one.get('owners', {}).values()) or ''}"))
    for when, text in sorted(lines):
        print(f"{when - events['began'][0]['t1']:6.1f} {text}")
    counts = ", ".join(f"{len(events[kind])} {kind}" for kind in ("mark", "flood", "apply", "fault", "unban", "stall"))
    print(f"{breaches} breaches. The record has: {counts}.")
    return int(breaches > 0)
