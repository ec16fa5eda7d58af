"""The checks of P11. They hold each ban, in the JSON lines and in `/v1/bans`, against what was sent to its address."""

import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from exactness import Facts, Finding, Span
from record import ALLOWED_KEY, CONFIRM_S, LINGER_S, SHARED_KEY, History, host_of

SLOTS_PER_S = 1000
SLACK_S = 2  # To fetch samples, for another actor to take over, and to tell the others.
RECOVERY_S = 3  # The meters call a replica silent for a second or two after it is back.
UNCONFIRMED_AFTER_S = 2
BY_HAND = (host_of(SHARED_KEY, 5), host_of(SHARED_KEY, 6))  # orders.py bans these, and checks their bans.


class Victim(NamedTuple):
    since: float  # When its traffic first came to more than the limit allows in `confirm_ms`.
    until: float  # Its last packet.


def victims(history: History) -> dict[str, Victim]:
    found = {}
    for sent in history("traffic"):
        slots = sent["slots"]
        for host, share in sent["hosts"]:
            recent = ((t, at + 1 - bisect_right(slots, t - CONFIRM_S)) for at, t in enumerate(slots))
            since = next((t for t, count in recent if count * share > CONFIRM_S * SLOTS_PER_S), None)
            if since and sent["key"] != ALLOWED_KEY:
                found[host_of(sent["key"], host)] = Victim(since, slots[-1])
    return found


class Hearing:
    """When a flood may have gone unheard. The cluster's own word counts only just after a fault."""

    def __init__(self, history: History) -> None:
        self.nodes = sorted(history("node"), key=lambda event: event["t"])
        self.ready = list(history("ready"))
        links = list(history("link"))
        self.deaf = list(self.outages())
        for cut in (link["t"] for link in links if link["is_cut"]):
            healed = (link["t"] for link in links if not link["is_cut"] and link["t"] > cut)
            self.deaf.append((cut, min(healed, default=math.inf)))
        for rewind in history("rewind"):  # A restore has every replica start again.
            self.deaf.append((rewind["t0"], self.ready_at("replica 0", rewind["t1"])))
        self.unconfirmed: dict[str, list[Span]] = defaultdict(list)
        for answer in (*history("bans"), *history("watch")):
            if any(since <= answer["t1"] and answer["t0"] < until + RECOVERY_S for since, until in self.deaf):
                for prefix in answer.get("unconfirmed", ()):
                    self.unconfirmed[prefix].append((answer["t0"] - UNCONFIRMED_AFTER_S, answer["t1"]))

    def ready_at(self, node: str, started: float) -> float:
        return min((each["t"] for each in self.ready if node in each["nodes"] and each["t"] > started), default=started)

    def outages(self) -> Iterator[Span]:
        """Any replica may be an ingress, and any leaf may serve one. Of switches or aggregators, one is enough."""
        down: dict[str, float] = {}
        names = {event["node"] for event in self.nodes}
        for event in [*self.nodes, *({"node": name, "action": "resume", "t": math.inf} for name in names)]:
            name, role = event["node"], event["node"].split()[0]
            if event["action"] in ("stop", "pause"):
                down.setdefault(name, event["t"])
            elif event["action"] in ("start", "resume") and name in down:
                needed = [name] if role in ("replica", "leaf") else [each for each in names if each.startswith(role)]
                if role != "witness" and all(each in down for each in needed):
                    back = self.ready_at(name, event["t"]) if event["action"] == "start" else event["t"]
                    yield max(down[each] for each in needed), back
                del down[name]

    def between(self, prefix: str, t0: float, t1: float) -> float:
        """The seconds in which nothing can have hidden a flood."""
        heard = 0.0
        for since, until in sorted(self.deaf + self.unconfirmed[prefix]):
            heard += max(min(since, t1) - t0, 0)
            t0 = max(t0, until)
        return heard + max(t1 - t0, 0)

    def past_linger(self, prefix: str, flood_ended: float, t: float, linger_s: int = LINGER_S) -> float:
        return self.between(prefix, flood_ended, t) - CONFIRM_S - linger_s


def sightings(history: History) -> Iterator[tuple[str, float, float, str]]:
    """Each prefix that was seen to be banned, between which times, and where."""
    for line in history("action"):
        if line["action"] == "ban" and line["prefix"] not in BY_HAND:
            yield line["prefix"], line["t"], line["t"] + 0.002, f"the JSON lines of replica {line['actor']}"
    for answer in history("bans"):
        for prefix in sorted(set(answer["prefixes"]).difference(BY_HAND)):
            yield prefix, answer["t0"], answer["t1"], f"the list of replica {answer['replica']}"


def check_bans(history: History, _: Facts) -> Iterator[Finding]:
    proved, hearing = victims(history), Hearing(history)
    first_seen: dict[str, float] = {}
    for prefix, t0, t1, where in sightings(history):
        first_seen[prefix] = min(t1, first_seen.get(prefix, t1))
        if prefix not in proved or t1 < proved[prefix].since:
            yield Finding("P11 no proof", t0, f"{prefix} is banned in {where}")
        elif (over := hearing.past_linger(prefix, proved[prefix].until, t0)) > SLACK_S:
            yield Finding("P11 ban ends", t0, f"{prefix} is in {where} {over:.1f} s after its linger", "late")
    for attack in history("attack"):
        prefix = attack["victim"]
        if prefix in proved and not first_seen.get(prefix, float("inf")) < proved[prefix].since + SLACK_S:
            yield Finding("P11 victim is banned", proved[prefix].since, f"{attack['during']}: {prefix}", "late")
