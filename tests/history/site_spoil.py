"""Spoils a sound record of site_record.py in one way for each check, and requires that check to catch it."""

import json
from collections.abc import Iterator

from site_checks import NONE, ONCE, Checks

# The check, an event, and the fields that it gets. An empty event is added to the record.
Spoilings = Iterator[tuple[str, dict, dict]]


def of_states(sound: Checks) -> Spoilings:
    newest = max(sound.of["restored"], key=lambda state: state["backup"]["t0"])
    saved = next(event for event in sound.of["publish"] if event["code"] == 200)["counters"][0]
    refused = next(event for event in sound.of["publish"] if event["code"] == 503)["counters"][0]
    for name, state in (("the end", sound.of["final"][1]), ("a restore", newest)):
        for change in ({saved: NONE}, {saved: [200, 2]}, {saved: [100, 0]}, {saved: None}, {refused: ONCE}):
            yield f"{name} counts each publish as answered", state, {"totals": state["totals"] | change}
        yield f"{name} has the prefixes", state, {"tracked": []}
        yield f"{name} has the prefixes", state, {"tracked": [event["prefix"] for event in sound.of["prefix"]]}
        yield f"{name} has the variables", state, {"variables": {"first": [8, ""]}}
        yield f"{name} has the variables", state, {"variables": state["variables"] | {"stray": [1, ""]}}
        yield f"{name} has the latest token", state, {"tokens": [0]}
    yield "totals converge", sound.of["final"][2], {"totals": {}}
    yield "a backup can be restored", newest, {"code": 1}
    yield "the cluster recovers", sound.of["recovery"][1], {"ok": False}
    yield "the run is complete", sound.of["announced"][0], {"what": "nothing"}
    yield "no node ends by itself", {}, {"what": "died", "t1": 0}


def of_reads(sound: Checks) -> Spoilings:
    saved = [event for event in sound.of["publish"] if event["code"] == 200 and event["replica"] == 0]
    first, last, read = saved[0]["counters"][0], saved[-1]["counters"][0], sound.of["read"][-1]
    read_both = read | {"age_ms": 1, "shards": {first: 0, last: 0}}
    yield "stamps are unique", saved[-1], {"acks": saved[0]["acks"]}
    yield "fresh means 20 ms", read, {"fresh": True, "age_ms": 21}
    yield "fresh means 20 ms", read, {"fresh": True, "age_ms": None}
    yield "the age is true", {}, read_both | {"totals": {last: NONE}, "t0": saved[-1]["t1"] + 0.002}
    yield "publishes keep their order", {}, read_both | {"totals": {first: NONE, last: ONCE}}
    yield "a read holds only what is saved", {}, read_both | {"totals": {first: [200, 2]}}
    full = next(event for event in sound.of["read"] if ONCE in event["totals"].values())
    yield "no total goes back", {}, full | {"t1": full["t1"] + 1, "totals": dict.fromkeys(full["totals"], NONE)}
    yield "a dead publisher is named", {}, {"what": "killed", "node": ["replica", 9], "t1": 0}


def of_settings(sound: Checks) -> Spoilings:
    for promise in ("a list has the declared variables", "no list of variables goes back"):
        listed = sound.of["variables"][-1]
        yield promise, listed, {"variables": listed["variables"] | {"first": [8, ""]}}
        yield promise, listed, {"variables": {name: [row[0], "a"] for name, row in listed["variables"].items()}}
    yield "a declared key exists", next(it for one, it in sound.publish_of.items() if ":" in one), {"code": 404}
    calls = [event for event in sound.of["token"] if event["code"] == 200]
    applies = sound.of["apply"]
    yield "a refused apply gives no token", applies[calls[0]["token"]], {"code": 1}
    yield "no revision goes back", {}, calls[-1] | {"t1": calls[-1]["t1"] + 0.001, "revision": 0}
    apply = next(event for event in reversed(applies) if event["is_everywhere"])
    late = {"t0": apply["t1"] + 0.001, "t1": apply["t1"] + 0.002, "token": apply["token"] - 1}
    yield "a revoked token is refused", {}, calls[-1] | late
    yield "a lone operator needs no --overwrite", {}, {"what": "overwrite", "t1": 0, "token": 0}
    yield "nodes run by what is applied", apply, {"code": 4}
    yield "all end with one revision", sound.of["revisions"][0], {"numbers": [1, 2]}


def of_bans(sound: Checks) -> Spoilings:
    unban = next(
        event
        for event in sound.of["order"]
        if event["verb"] == "unban" and event["code"] == 200 and not event["of_flood"]
    )
    listed, table = next(event for event in reversed(sound.of["bans"]) if event["fresh"]), sound.of["table"][-1]
    yield "a confirmed ban can be lifted", unban, {"code": 404}
    yield "a confirmed unban stands", listed, {"bans": [*listed["bans"], unban["prefix"]]}
    late = {"t0": unban["t1"] + 21, "announcers": {unban["prefix"]: [2]}}
    yield "a confirmed unban holds at the router", sound.of["paths"][-1], late
    yield "a confirmed ban stands", listed, {"bans": []}
    yield "routes are for victims and orders", sound.of["announced"][0], {"prefixes": ["20.0.1.7/32"]}
    yield "only floods are flagged", sound.of["alerts"][0], {"prefixes": ["20.0.1.0/24"]}
    yield "the router has what is listed", table, {"routes": table["routes"][1:]}
    yield "a flood's ban ends", table, {"routes": [sound.of["flood"][0]["prefix"]]}


def try_spoiled(record: list[dict]) -> int:
    sound = Checks(record)
    if sound.breaches:
        print("The record is not sound to begin with.")
        return 2
    spoilings = [*of_states(sound), *of_reads(sound), *of_settings(sound), *of_bans(sound)]
    missed = 0
    for promise, event, fields in spoilings:
        if promise not in Checks([*(one for one in record if one is not event), event | fields]).breaches:
            missed += 1
            print(f"MISSED: {promise}: {json.dumps(fields)[:200]}")
    untried = set(sound.judged) - {promise for promise, _, _ in spoilings}
    print(f"Caught {len(spoilings) - missed} of {len(spoilings)} spoiled records. Untried checks: {sorted(untried)}")
    return int(bool(missed or untried))
