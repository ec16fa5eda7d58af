"""Each check of the library's record must pass a right one, and catch one that was doctored to break its promise."""

import unittest
from collections import defaultdict
from typing import Any

from library_checks import FIRST_CROWD, FIRST_FLOOD, find
from record import Event


def read(t: float, *ledger: int, **more: Any) -> Event:
    """Of the first thread of run 0."""
    counts = [count for packets in ledger for count in (packets, packets * (packets + 1) // 2)]
    label = {"fresh": True, "age_ms": 5, "silent": [], "holding": [], "local": False, "waited": 0}
    times = {"t0": t, "at": t, "t1": t + 0.001}
    return {"kind": "read", **times, **label, "runs": [[0, *counts, *[0] * 14]], **more}


def outcome(t: float, calls: int, result: int = 0) -> Event:
    return {"kind": "outcome", "t": t, "thread": 0, "calls": calls, "outcome": result, "acks": [[1, 0, calls]]}


def flag(t: float, key: int) -> Event:
    return {"kind": "flag", "t": t, "key": key}


def findings(events: list[Event]) -> set[str]:
    """Run 0 makes eight calls, of which five are saved, and adds two floods. The events are those of run 1."""
    starts = [{"node": f"replica {number}", "life": 1, "action": "start", "t": 0} for number in range(3)]
    history: dict[str, list[Event]] = {
        "setup": [{"replicas": 3, "sums": False}],
        "node": [*starts, {"node": "replica 2", "life": 1, "action": "pause", "t": 8}],
        "run": [{"run": number, "replica": number, "t": 0} for number in range(2)],
        "fault": [{"name": "calm", "t0": 0, "t1": 8}],
        "end": [{}],
    }
    floods = [{"kind": "flooding", "t": 4, "key": FIRST_FLOOD + n, "slot": 4000, "began": 4000} for n in range(2)]
    writer = [{"kind": "calling", "t": 1, "thread": 0, "calls": 8}, outcome(2, 5), *floods]
    return {finding.check for finding in find(defaultdict(list, history).__getitem__, {0: writer, 1: events})}


FIVE, SEVEN, FOUR = (2, 2, 2, 1, 1, 1), (2, 2, 2, 2, 2, 1), (1, 1, 1, 1, 1, 1)
CASES: dict[str, tuple[str, list[Event]]] = {
    "nothing": ("", [read(3, *FIVE), read(4, *SEVEN), flag(4.02, FIRST_FLOOD)]),
    "a part of the next call": ("P1 whole call", [read(1.5, 2, 2, 1, 1, 1, 1)]),
    "a narrow call overtakes a wide one": ("P2 order of calls", [read(1.5, 1, 1, 1, 2, 1, 1)]),
    "a wide call overtakes a narrow one": ("P2 order of calls", [read(1.5, 2, 2, 2, 1, 1, 0)]),
    "a call that was never made": ("P1 sum", [read(3, 3, 3, 3, 2, 2, 2)]),
    "bytes come without their packet": ("P1 sum", [read(1.5, runs=[[0, 0, 1, *[0] * 24]])]),
    "a fresh answer lags": ("P4 age", [read(3, *FOUR)]),
    "its age is not that at its return": ("P4 age at return", [read(1.9, *FOUR, t1=2.1)]),
    "its caller had no core": ("", [read(1.9, *FOUR, t1=2.1, waited=0.19)]),
    "a total falls": ("P2 never falls", [read(3, *SEVEN), read(4, *FIVE)]),
    "fresh with most publishers missing": ("P4 label", [read(3, *FIVE, silent=[0], holding=[2])]),
    "a paused publisher is not named": ("P4 silent", [read(10, *FIVE)]),
    "a call is refused late": ("P1 outcome", [outcome(3, 1, 1)]),
    "two runs get one stamp": ("P7 stamp", [outcome(3, 5)]),
    "a crowd is flagged": ("P8 false flag", [flag(3, FIRST_CROWD + 1)]),
    "old floods are flagged": ("P8 old traffic", [flag(5.1, FIRST_FLOOD), flag(5.1, FIRST_FLOOD + 1)]),
}


class DoctoredRecords(unittest.TestCase):
    def test_each_gives_its_finding_and_no_other(self) -> None:
        for name, (expected, events) in CASES.items():
            with self.subTest(name):
                self.assertEqual(findings(events), {expected} - {""})


if __name__ == "__main__":
    unittest.main()
