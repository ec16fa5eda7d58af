"""Each check of features.py and flags.py must pass a right record, and catch one that was doctored."""

import unittest

import feature_checks
import flag_checks
from test_operation_checks import Entry, call, findings

HOST, NET, CARPET = "10.128.0.1/32", "10.128.0.0/24", "carpet.0"
WAVE = {"t0": 10, "t1": 12, "flags": [HOST, CARPET], "bans": {HOST: False, NET: True}, "packets": {NET: 7}}


def apply(t: float, edition: int, outcome: str = "confirmed", flawed: bool = False) -> Entry:
    return call("apply", t, outcome, edition=edition, digest=f"texts {edition}", flawed=flawed)


def join(t: float, edition: int) -> Entry:
    return call("join", t, "", digest=f"texts {edition}", printed="")


def watch(t: float = 11, names: tuple[str, ...] = (HOST, CARPET), edition: int = 1, **more: object) -> Entry:
    return call(
        "watch", t, "", replica=0, flags=[[name, edition, t] for name in names], **{"bans": WAVE["bans"], **more}
    )


def owed(**more: object) -> Entry:
    shown = {"revisions": [1, 2], "watched": [watch()[1]], "totals": {NET: [700, 7]}}
    return "owed", {"t": 9, "edition": 1, "revision": 1, "wave": WAVE, **shown, **more}


def revision(t: float, number: int, life: int = 1) -> Entry:
    return call("revision", t, "", node="switch 0", life=life, revision=number)


def away(name: str, t0: float, t1: float) -> list[Entry]:
    return [("node", {"node": name, "action": action, "t": t}) for action, t in (("pause", t0), ("resume", t1))]


FEATURES = [("wave", WAVE), apply(1, 1), join(2, 1), revision(2, 1), watch(), owed()]
FEATURE_CASES = {
    "all is right": ("", [call("count", 13, "", totals={NET: [700, 7]})]),
    "a neighbour is flagged": ("breach P8 false flag", [watch(names=("10.128.0.2/32",))]),
    "a flag comes before its flood": ("breach P8 false flag", [watch(9, bans={})]),
    "a flag comes long after it": ("late P8 flag after its traffic", [watch(13.1)]),
    "a foreign address is banned": ("breach P11 no proof", [watch(bans={"10.128.6.1/32": False})]),
    "a ban comes before its proof": ("breach P11 no proof", [watch(10.1)]),
    "a diversion drops": ("breach P11 response", [watch(bans={NET: False})]),
    "a ban stays": ("late P11 ban ends", [watch(23, names=())]),
    "a ban waits for its ingress": ("", [*away("replica 1", 13, 20), watch(28.9, names=())]),
    "it stays once that is back": ("late P11 ban ends", [*away("replica 1", 13, 20), watch(29.1, names=())]),
    "it waits for a witness": ("late P11 ban ends", [*away("witness 1", 13, 20), watch(23, names=())]),
    "it waits for one of two switches": (
        "late P11 ban ends",
        [*away("switch 0", 1, 2), *away("switch 1", 13, 20), watch(23, names=())],
    ),
    "it is unconfirmed while its ingress recovers": (
        "",
        [
            *away("replica 1", 13, 20),
            *(watch(t, names=(), unconfirmed=[HOST, NET]) for t in range(21, 25)),
            watch(30, names=()),
        ],
    ),
    "it is unconfirmed with no fault": (
        "late P11 ban ends",
        [watch(t, names=(), unconfirmed=[HOST, NET]) for t in range(13, 24)],
    ),
    "it waits for a link": ("", [("link", {"is_cut": True, "t": 13}), watch(30, names=())]),
    "two replicas count a record": ("breach P1 counted once", [call("count", 13, "", totals={NET: [800, 8]})]),
    "bytes come without packets": ("breach P1 counted once", [call("count", 13, "", totals={NET: [700, 6]})]),
    "a record is lost": ("breach P1 all counted", [owed(totals={NET: [600, 6]})]),
    "a carpet is missed": ("breach P8 flagged", [owed(watched=[watch(names=(HOST,))[1]])]),
    "old rules still flag": ("breach P8 flagged", [owed(watched=[watch(edition=0)[1]])]),
    "a carpet is not diverted": ("breach P11 victim is banned", [owed(watched=[watch(bans={HOST: False})[1]])]),
    "a node misses a revision": ("breach every node follows", [owed(revisions=[1, 0])]),
    "refused rules flag": ("breach refused rules are unused", [apply(3, 2, "refused"), watch(edition=2)]),
    "rules of unknown outcome take effect": ("", [apply(3, 2, "unknown"), watch(edition=2), join(4, 1), join(5, 2)]),
    "bad rules are taken": ("breach bad rules are refused", [apply(3, 2, flawed=True)]),
    "join gives old files": ("breach join gives the last revision", [apply(3, 2), join(4, 1)]),
    "join gives refused files": ("breach join gives the last revision", [apply(3, 2, "refused"), join(4, 2)]),
    "a running node goes back": ("breach no earlier revision", [revision(3, 0)]),
    "a node starts on an empty folder": ("", [revision(3, 0, life=2)]),
}


def told(kind: str, t: float, **more: object) -> Entry:
    return kind, {"run": "a", "t": t, "key": flag_checks.flooded_key(1), "is_over": kind == "over", **more}


def peek(t: float, packets: int, age_ms: float = 5, run: str = "a") -> Entry:
    return told("peek", t, t0=t, packets=packets, age_ms=age_ms, fresh=True, run=run)


FLAGS = [
    ("setup", {"t": 0}),
    *(told("over", 1), told("submit", 1, tag=0), told("settled", 1.5, tag=0, result="saved"), peek(2, 1)),
    *(("whole", {"t": 2, "runs": ["a"]}), told("under", 3), told("over", 3, key=flag_checks.flooded_key(3))),
    ("end", {}),
]
REFUSED = [told("submit", 3, tag=1), told("settled", 3, tag=1, result="refused")]
FLAG_CASES = {
    "all is right": ("", [*REFUSED, told("submit", 3, tag=2), peek(4, 2)]),
    "a light key is flagged": ("breach P8 false flag", [told("over", 4, key=flag_checks.KEYS - 1)]),
    "a replica flags nothing": ("breach P8 flagged", [("whole", {"t": 2, "runs": ["b"]})]),
    "a flag stays": ("breach P8 flag ends", [told("over", 0.5, key=flag_checks.flooded_key(0))]),
    "a key is over after its last event": ("breach a flag follows its events", [told("under", 20, is_over=True)]),
    "a submit has no outcome": ("breach one outcome", [told("submit", 1, tag=1)]),
    "a submit has two": ("breach one outcome", [told("settled", 5, tag=0, result="saved")]),
    "a refused submit counts": ("breach P1 counted once", [*REFUSED, peek(4, 2)]),
    "a total falls": ("breach P2 never falls", [told("submit", 3, tag=1), peek(4, 2), peek(5, 1)]),
    "a total is older than it says": ("breach P4 age", [peek(4, 0, run="b")]),
    "an old total passes for fresh": ("breach P4 label", [peek(4, 1, age_ms=51)]),
}


class DoctoredRecords(unittest.TestCase):
    def test_each_gives_its_finding_and_no_other(self) -> None:
        for checks, right, cases in ((feature_checks, FEATURES, FEATURE_CASES), (flag_checks, FLAGS, FLAG_CASES)):
            for name, (expected, entries) in cases.items():
                with self.subTest(name):
                    self.assertEqual(findings(right + entries, checks.find), {expected} - {""})


if __name__ == "__main__":
    unittest.main()
