"""Each check must pass a right record of operations, and catch one that was doctored to break its promise."""

import unittest
from collections import defaultdict
from collections.abc import Callable

from exactness import Finding
from operation_checks import find
from record import Event, History

LISTED, ADDED, TARGET = "10.0.0.1/32", "10.2.0.1/32", "10.1.0.1/32"

Entry = tuple[str, Event]


def call(kind: str, t: float, outcome: str, **more: object) -> Entry:
    return kind, {"t0": t, "t1": t + 0.1, "outcome": outcome, **more}


def publish(t: float, bit: int, outcome: str = "confirmed", prefix: str = LISTED) -> Entry:
    return call("publish", t, outcome, prefix=prefix, bytes=bit, packets=3 * bit)


def change(t: float, verb: str, outcome: str = "confirmed") -> Entry:
    return call("change", t, outcome, prefix=ADDED, verb=verb)


def order(t: float, verb: str, outcome: str = "confirmed", for_ms: int = 10_000) -> Entry:
    return call("order", t, outcome, prefix=TARGET, verb=verb, for_ms=for_ms)


def read(t: float, bits: int, **more: object) -> Entry:
    facts = {"replica": 0, "life": 1, "t0": t, "t1": t + 0.1, "status": 200, "age_ms": 5}
    return "read", {**facts, "totals": {LISTED: [bits, 3 * bits]}, **more}


def view(bits: int | None, tracked: bool) -> Event:
    return {"totals": {ADDED: None if bits is None else [bits, 3 * bits]}, "tracked": {ADDED: tracked}}


def survey(t: float, *views: Event | None) -> Entry:
    return "survey", {"t0": t, "t1": t + 1, "views": views}


def listed(t: float, state: str) -> Entry:
    return "fresh_bans", {"replica": 0, "t0": t, "t1": t + 0.1, "states": {TARGET: state}}


def node(t: float, action: str, life: int = 1, **more: object) -> Entry:
    return "node", {"node": "replica 0", "life": life, "action": action, "t": t, **more}


RIGHT = [
    node(0, "start"),
    publish(1, 1),
    publish(2, 2, "unknown"),
    publish(3, 4, "refused"),
    change(4, "add"),
    publish(5, 1, prefix=ADDED),
    order(6, "ban"),
    ("end", {}),
]
LATER = publish(15, 8)
RESTORE = ("rewind", {"kept_before": 10, "lost_after": 12, "t0": 20, "t1": 22})
LOSS = ("loss", {"t0": 18, "t1": 25})
RESTART = node(19, "start", life=2)

KEPT, UNDONE = "breach P6 saved is kept", "breach P1 refused or undone"
CHANGE, ORDER = "breach prefix change stands", "breach P11 order stands"
CASES: dict[str, tuple[str, list[Entry]]] = {
    "right answers": ("", [read(8, 1), read(9, 3), survey(30, view(1, True)), listed(30, "by hand")]),
    "a saved publish is missing": (KEPT, [read(8, 0)]),
    "a refused publish counts": (UNDONE, [read(8, 5)]),
    "packets count twice": ("breach P1 own counts", [read(8, 1, totals={LISTED: [1, 6]})]),
    "an unknown publish comes and goes": ("breach P2 never falls", [read(8, 3), read(9, 1)]),
    "a read fails": ("breach HTTP status", [read(8, 1, status=500)]),
    "a prefix has another's counts": ("breach P1 own counts", [survey(30, view(17, True))]),
    "replicas differ on a prefix": ("breach P3 agree", [survey(30, view(1, True), view(None, False))]),
    "a healed cluster refuses": ("breach P3 agree", [survey(30, None)]),
    "an added prefix is not tracked": (CHANGE, [survey(30, view(1, False))]),
    "a retired prefix is tracked": (CHANGE, [change(8, "retire"), survey(30, view(1, True))]),
    "a retired prefix loses its total": (KEPT, [change(8, "retire"), survey(30, view(0, False))]),
    "a refused change is made": (CHANGE, [change(8, "retire", "refused"), survey(30, view(1, False))]),
    "an unknown change is made": ("", [change(8, "retire", "unknown"), survey(30, view(1, False))]),
    "either of two changes wins": ("", [change(4.05, "retire"), survey(30, view(1, True))]),
    "a ban is lost": (ORDER, [listed(8, "free")]),
    "a refused unban takes effect": (ORDER, [order(8, "unban", "refused"), listed(9, "exempt")]),
    "an unknown unban may": ("", [order(8, "unban", "unknown"), listed(9, "by hand"), listed(10, "exempt")]),
    "an exemption has its time": ("", [order(8, "unban"), listed(17, "exempt"), listed(19, "free")]),
    "an exemption ends early": (ORDER, [order(8, "unban"), listed(17, "free")]),
    "an exemption ends late": (ORDER, [order(8, "unban"), listed(21, "exempt")]),
    "a restore revives a ban": (ORDER, [order(15, "unban"), RESTORE, listed(23, "by hand")]),
    "a restore suspends a ban for a while": ("", [RESTORE, listed(23, "suspended"), survey(30, view(1, True))]),
    "a ban stays suspended": (ORDER, [RESTORE, survey(30, view(1, True)), listed(31, "suspended")]),
    "a ban is suspended until it is confirmed": ("", [listed(6.05, "suspended")]),
    "a ban is suspended for no cause": (ORDER, [listed(8, "suspended")]),
    "a restore hides a ban": (ORDER, [RESTORE, listed(21, "free")]),
    "a restore goes back to its backup": ("", [LATER, read(16, 9), RESTORE, read(21, 9), read(23, 1)]),
    "a backup lacks a saved publish": (KEPT, [RESTORE, read(23, 0, age_ms=None)]),
    "a later publish outlasts a restore": (UNDONE, [LATER, RESTORE, read(23, 9)]),
    "a later change outlasts a restore": (CHANGE, [change(15, "retire"), RESTORE, survey(30, view(1, False))]),
    "a publish after a restore is lost": (KEPT, [RESTORE, publish(23, 8), read(24, 1)]),
    "old folders give a refusal": ("", [LATER, LOSS, RESTART, read(20, 0, status=503), node(21, "crash", code=1)]),
    "old folders give old totals": (KEPT, [LATER, LOSS, RESTART, read(20, 1, life=2, age_ms=None)]),
    "lost folders cost a change": (CHANGE, [change(15, "retire"), LOSS, survey(30, view(1, True))]),
    "a healed cluster takes no change": ("breach P10 recovers", [("stall", {"t": 30, "kinds": ["change"]})]),
    "a node exits with no cause": ("breach stays up", [LOSS, node(30, "crash", code=1)]),
    "a node crashes on a lost folder": ("breach stays up", [LOSS, node(21, "crash", code=-6)]),
}


def findings(entries: list[Entry], check: Callable[[History], list[Finding]] = find) -> set[str]:
    history = defaultdict(list)
    for kind, event in entries:
        history[kind].append(event)
    return {f"{finding.kind} {finding.check}" for finding in check(history.__getitem__)}


class DoctoredRecords(unittest.TestCase):
    def test_each_gives_its_finding_and_no_other(self) -> None:
        for name, (expected, entries) in CASES.items():
            with self.subTest(name):
                self.assertEqual(findings(RIGHT + entries), {expected} - {""})

    def test_a_run_must_finish_and_confirm_each_kind_of_call(self) -> None:
        for kind in ("publish", "change", "order", "end"):
            with self.subTest(kind):
                self.assertEqual(findings([each for each in RIGHT if each[0] != kind]), {"breach makes progress"})


if __name__ == "__main__":
    unittest.main()
