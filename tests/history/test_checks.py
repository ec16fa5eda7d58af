"""Each check must pass a right history, and catch one that was doctored to break its promise."""

import asyncio
import unittest
from collections import defaultdict
from collections.abc import Callable
from typing import Any
from unittest.mock import Mock

from bans import BY_HAND
from clients import Clients, Connection
from exactness import UNKNOWN
from record import (
    ALLOWED_KEY,
    CROWD_KEY,
    FIRST_FLOOD_KEY,
    SHARED_KEY,
    WIDE_KEYS,
    Event,
    host_of,
    packet_bytes,
    prefix_of,
    twin_of,
)
from report import find

OLD, NEW = 40000, 40016  # The ledgers of replica 0's first and second life.
TWIN = twin_of(OLD)
WIDE = WIDE_KEYS[0]
ATTACKED = FIRST_FLOOD_KEY + 5
WIDE_CALLS = (2, 4, 8)  # The calls with these bytes add as many packets to the wide key.
NODES = ("switch 0", *(f"witness {number}" for number in range(6)), "replica 0", "replica 1")

Events = dict[str, list[Event]]


def node(name: str, action: str, t: float, life: int = 1, **more: Any) -> Event:
    return {"node": name, "action": action, "t": t, "life": life, **more}


def publish(key: int, t: float, size: int, status: int) -> Event:
    acks = [["epoch", topic, size] for topic in (0, 1)] if status == 200 else []
    counts = {"key": key, "bytes": size, "shared": [[SHARED_KEY, 1]] + [[WIDE, size]] * (size in WIDE_CALLS)}
    return {"replica": 0, "t0": t, "t1": t + 0.01, "status": status, "acks": acks, **counts}


def wide(packets: int) -> list[list[int]]:
    return [[WIDE, packets * packet_bytes(WIDE), packets]]


def read(t: float, old: tuple[int, int], new: tuple[int, int] = (0, 0), **more: Any) -> Event:
    calls = old[1] + new[1]
    totals = [[SHARED_KEY, 100 * calls, calls], [OLD, *old], [NEW, *new]]
    label = {"fresh": True, "age_ms": 5, "require_fresh": False, "local": False}
    label |= {"silent": [], "holding": [], "stale_shards": []}
    return {"replica": 1, "life": 1, "t0": t, "t1": t + 0.001, "status": 200, "totals": totals, **label, **more}


def alerts(t: float, started: float | None, key: int = FIRST_FLOOD_KEY) -> Event:
    raised = [{"key": key, "started": started, "peak_pps": 1}] if started else []
    return {"replica": 1, "life": 1, "t0": t, "t1": t + 0.001, "status": 200, "alerts": raised}


def comparison(t: float, *digests: str | None, behind: bool = False) -> Event:
    return {"t": t, "digests": digests, "behind": behind}


def poll(t: float, count: int, **more: Any) -> Event:
    return {"replica": 1, "t0": t, "count": count, "fresh": True, "silent": [], "holding": [], **more}


def detection(*causes: str, state: str = "", **more: Any) -> Event:
    said = {"detection": {"state": state or ("blind" if causes else "full"), "causes": causes}, "problems": causes}
    metrics = {"metric_causes": causes, "metric_sure": ["+Inf"], "holding": []}
    return {"replica": 1, "t1": 30, "fresh": not causes, "active": 0, **metrics, **said, **more}


def sure_from(pps: int) -> Event:
    return {"replica": 1, "detection": {"state": "weakened", "causes": ["cuts"], "sure": {"packets_per_s": pps}}}


def excusable(*said: Event) -> Callable[[Events], None]:
    """A flood that is missed, and that may be if the replica says so."""
    return change("flood", owed=False, early=[], late=[alerts(21, None)], said=said)


def bans(t: float, host: int) -> Event:
    return {"replica": 1, "t0": t, "t1": t + 0.001, "prefixes": [host_of(ATTACKED, host)]}


def orders(*given: tuple[bool, int]) -> list[Callable[[Events], None]]:
    """Bans and unbans with their statuses, and then a fresh list that has the ban."""
    call = {"replica": 1, "prefix": BY_HAND[0], "in_force": True}
    events = [{**call, "t0": t, "t1": t, "ban": ban, "status": status} for t, (ban, status) in enumerate(given, 41)]
    return [add("order", *events), add("fresh_bans", {**bans(45, 1), "prefixes": BY_HAND[:1]})]


def memory(*mib: int) -> Callable[[Events], None]:
    return add("usage", *({"node": "witness 0", "t": 61 + 10 * i, "memory": m << 20} for i, m in enumerate(mib)))


def right_history() -> Events:
    """Replica 0 has 1 and 2 bytes saved and 4 refused, dies while publishing 8, and later has 16 saved."""
    idle = dict.fromkeys(NODES, 0)
    flood = {
        "key": FIRST_FLOOD_KEY,
        "during": "calm",
        "share": 2,
        "pps": 2000,
        "timed": True,
        "owed": True,
        "said": [],
        "dropped": 0,
        "waits": idle,
    }
    slots = [20 + slot / 1000 for slot in range(30)]
    hosts = [[1, 2], [2, 0.9]]
    warning = {"during": "an outage", "t": 26, "waits": idle, "printed": "! replica 1: No switch."}
    settle = {"during": "the end", "t": 30, "replicas": [0, 1], "waits": idle}
    spray = {"during": "a spray", "t": 24, "sent": [(22, 0), (22.4, 100), (24, 200)], "dropped": 0}
    return {
        "setup": [{"first_ledger": OLD, "sums": False, "shards": 1}],
        "node": [
            *(node(name, "start", 0) for name in NODES),
            node("replica 0", "stop", 4.01, signal=9, code=-9),
            node("replica 0", "start", 7, life=2),
        ],
        "publish": [
            publish(OLD, 1, 1, 200),
            publish(OLD, 2, 2, 200),
            publish(OLD, 3, 4, 503),
            publish(OLD, 4, 8, 0),
            publish(NEW, 8, 16, 200),
        ],
        "read": [read(2.012, (1, 1)), read(6, (3, 2), silent=[0]), read(9, (3, 2), (16, 1))],
        "traffic": [
            {"key": FIRST_FLOOD_KEY, "hosts": [[1, 2]], "slots": slots, "packets": 60},
            {"key": ATTACKED, "hosts": hosts, "slots": [40 + slot / 1000 for slot in range(2000)], "packets": 1},
        ],
        "flood": [{**flood, "slots": slots, "early": [alerts(20.05, 20.02)], "late": [alerts(21, 20.02)]}],
        "ending": [{"during": "a fault", "t": 21, "answers": [{"active": 0}]}],
        "attack": [{"during": "an attack", "victim": host_of(ATTACKED, 1)}],
        "bans": [bans(40.6, 1)],
        "overload": [{"during": "a spray", "t0": 60, "t1": 90}],
        "alerts": [alerts(21, 20.02)],
        "spray": [{**spray, "polls": [poll(22, 0), poll(23.5, 50, holding=[0]), poll(25, 200)]}],
        "warning": [{**warning, "answers": [detection("no_switch")]}],
        "other_shard": [{"during": "an outage", "t": 28, "key": OLD, "fresh": True}],
        "recovery": [{"during": "the end", "t": 29, "waits": idle, "answers": [detection()]}],
        "settle": [{**settle, "rounds": [comparison(31, "a", "a")], "totals": [[OLD, 3, 2], [NEW, 16, 1]]}],
        "end": [{}],
    }


def add(kind: str, *events: Event) -> Callable[[Events], None]:
    def doctor(history: Events) -> None:
        history[kind] += events
        history["node"].sort(key=lambda event: event["t"])

    return doctor


def change(kind: str, **fields: Any) -> Callable[[Events], None]:
    return lambda history: history[kind][-1].update(fields)


def rounds(*digests: list[str | None]) -> Callable[[Events], None]:
    return change("settle", rounds=[comparison(31 + i / 2, *each) for i, each in enumerate(digests)])


def paused(t0: float, t1: float, *names: str) -> Callable[[Events], None]:
    return add("node", *(node(name, action, t) for name in names for action, t in (("pause", t0), ("resume", t1))))


def polls(*later: Event) -> Callable[[Events], None]:
    return change("spray", polls=[poll(22, 0), *later])


SUMS, SHARDS = change("setup", sums=True), change("setup", shards=2)
MISS = change("flood", early=[], late=[alerts(21, None)], said=[detection("late_signals")])
BRIEF = change("flood", share=1.15)
STILL_LATE = change("recovery", answers=[detection("late_signals", t1=49, fresh=True)])
STARVED = change("flood", waits={"replica 0": 0.02})
STALE = {"fresh": False, "age_ms": None}
FALL = add("read", read(10, (3, 2), **STALE))
LOCAL_FALL = add("read", read(10, (3, 2), local=True, **STALE))
SLOW_FLAG = change("flood", early=[alerts(20.05, None)], late=[alerts(21, 20.07)], said=[detection("late_signals")])

# What was done to the history: what must be found, and nothing else; then the edits.
CASES: dict[str, tuple[str, list[Callable[[Events], None]]]] = {
    "nothing": ("", []),
    "an unknown call is applied, late": ("", [add("read", read(10, (11, 3), (16, 1)))]),
    "a stale answer lags": ("", [add("read", read(2.5, (1, 1), **STALE))]),
    "a call counts twice": ("breach P1 sum", [add("read", read(10, (5, 3), (16, 1)))]),
    "a refused call counts": ("breach P1 sum", [add("read", read(10, (7, 3), (16, 1)))]),
    "bytes come without their packet": ("breach P1 sum", [add("read", read(10, (11, 2), (16, 1)))]),
    "a call counts before it is made": ("breach P1 sum", [add("read", read(1.5, (3, 2)))]),
    "the shared key has too much": ("breach P1 sum", [change("read", totals=[[SHARED_KEY, 500, 5]])]),
    "an unknown wide call is applied": ("", [change("settle", totals=wide(10))]),
    "a wide call counts twice": ("breach P1 sum", [change("settle", totals=wide(4))]),
    "a wide call loses bytes": ("breach P1 sum", [change("read", totals=[[WIDE, 200, 2]])]),
    "a fresh answer lacks a wide call": ("breach P4 age", [change("read", totals=wide(0))]),
    "a flood counts twice": ("breach P1 sum", [change("settle", totals=[[FIRST_FLOOD_KEY, 12000, 120]])]),
    "a flood loses bytes": ("breach P1 sum", [change("read", totals=[[FIRST_FLOOD_KEY, 150, 2]])]),
    "a total falls": ("breach P2 never falls", [FALL]),
    "it falls at an aggregator": ("breach P2 never falls", [SUMS, FALL]),
    "own memory lags an aggregator": ("breach P2 never falls", [SUMS, LOCAL_FALL]),
    "own memory falls, with updates": ("breach P2 never falls", [LOCAL_FALL]),
    "own memory falls, with sums": ("breach P2 never falls", [SUMS, change("read", local=True), LOCAL_FALL]),
    "an aggregator lags own memory": ("breach P2 never falls", [SUMS, change("read", local=True), FALL]),
    "a twin lacks the last call": (
        "breach P2 one instant",
        [add("read", read(2.005, (0, 0), totals=[[OLD, 3, 2], [TWIN, 1, 1]]))],
    ),
    "an answer mixes two instants": (
        "breach P2 one instant",
        [add("read", read(2.005, (0, 0), totals=[[OLD, 3, 2], [TWIN, 0, 0]], **STALE))],
    ),
    "a call overtakes another": ("breach P1 sum", [add("read", read(2.005, (2, 1)))]),
    "a life overtakes another": ("breach P2 lives", [add("read", read(8.5, (1, 1), (16, 1), replica=0, **STALE))]),
    "replicas never agree": ("breach P3 agree", [rounds(["a", "b"], ["a", "b"])]),
    "no replica answers": ("breach P3 agree", [rounds([None, None])]),
    "all agree on old totals": ("breach P3 agree", [change("settle", rounds=[comparison(31, "a", "a", behind=True)])]),
    "replicas agree late": ("late P3 in 1 s", [rounds(["a", "b"], ["a", "a"])]),
    "a fresh answer lags": ("breach P4 age", [add("read", read(2.016, (1, 1)))]),
    "a stale answer flatters its age": ("breach P4 age", [add("read", read(2.5, (1, 1), fresh=False, age_ms=400))]),
    "a pause is not counted in the age": (
        "breach P4 age",
        [paused(1.5, 2.5, "replica 1"), add("read", read(1.6, (1, 1), t1=2.501))],
    ),
    "an old answer is called fresh": ("breach P4 label", [change("read", age_ms=21)]),
    "require=fresh is ignored": ("breach P4 label", [change("read", require_fresh=True, **STALE)]),
    "fresh with everyone silent": ("breach P4 label", [change("read", silent=[0, 1])]),
    "fresh with most silent or holding": ("breach P4 label", [change("read", silent=[0], holding=[1])]),
    "a stale shard is named": ("", [SHARDS, change("read", stale_shards=[0], **STALE)]),
    "no stale shard is named": ("breach P4 label", [SHARDS, change("read", **STALE)]),
    "a shard that was not read is named": ("breach P4 label", [SHARDS, change("read", stale_shards=[1], **STALE)]),
    "a holder is not named": ("breach P4 holding", [polls(poll(23.5, 50), poll(25, 200))]),
    "a spray loses counts": ("breach P6 carried forward", [polls(poll(25, 199))]),
    "the kernel dropped them": ("", [polls(poll(25, 199)), change("spray", dropped=1)]),
    "a drain never ends": ("breach P6 carried forward", [polls(poll(25, 200, holding=[0]))]),
    "a spray counts twice": ("breach P1 sum", [polls(poll(25, 201))]),
    "a dead publisher is not named": ("breach P4 silent", [add("read", read(6.5, (3, 2)))]),
    "an answer before catching up": (
        "breach P5 caught up",
        [add("read", read(7.1, (1, 1), replica=0, life=2, **STALE))],
    ),
    "alerts before catching up": ("breach P5 flags", [add("read", read(22, (0, 0), status=503, fresh=False))]),
    "saved on one witness": ("breach P6 false save", [paused(7.5, 8.5, "witness 0", "witness 2")]),
    "saved while another shard is down": ("", [SHARDS, paused(7.5, 8.5, "witness 2", "witness 3", "witness 4")]),
    "saved with no switch": ("breach P6 false save", [paused(7.5, 8.5, "switch 0")]),
    "all lose a saved call": ("breach P6 saved is kept", [change("settle", totals=[[OLD, 1, 1]])]),
    "a stamp is issued twice": ("breach P7 stamp", [change("publish", acks=[["epoch", 0, 1], ["epoch", 1, 99]])]),
    "a topic has no stamp": ("breach P7 stamp", [change("publish", acks=[["epoch", 0, 99]])]),
    "a catch-all topic carries the call": ("", [change("publish", acks=[["epoch", 17, 99]])]),
    "a flood is missed": ("late P8 missed", [MISS]),
    "a brief one, with starved ingresses": ("starved P8 missed", [MISS, BRIEF, STARVED]),
    "a brief one, with cores to spare": ("late P8 missed", [MISS, BRIEF]),
    "one that the kernel dropped": ("", [MISS, BRIEF, change("flood", dropped=1)]),
    "it is missed in silence": ("late P9 missed in silence", [excusable(detection())]),
    "it is missed above the sure rate": ("late P9 missed in silence", [excusable(sure_from(1500))]),
    "it is missed below it": ("", [excusable(sure_from(2500))]),
    "it is missed with a warning": ("", [excusable(detection("cuts"))]),
    "only another replica warns": ("late P9 missed in silence", [excusable(detection("cuts", replica=0))]),
    "old traffic is flagged": ("breach P8 old traffic", [add("alerts", alerts(22, 21.1))]),
    "it is dated inside a pause": ("breach P8 old traffic", [paused(19, 21.5, "replica 1")]),
    "an alert outlasts a fault": ("late P8 alert ends", [change("ending", answers=[{"active": 1}])]),
    "a flood is flagged late": ("late P8 in 50 ms", [SLOW_FLAG]),
    "late, with no deadline": ("", [SLOW_FLAG, change("flood", timed=False)]),
    "missed, with no deadline": ("late P8 missed", [MISS, change("flood", timed=False)]),
    "late, for want of a core": ("starved P8 in 50 ms", [SLOW_FLAG, change("flood", waits={"replica 1": 0.03})]),
    "the same, in silence": (
        "late P8 in 50 ms",
        [SLOW_FLAG, change("flood", waits={"replica 1": 0.03}, said=[detection()])],
    ),
    "signals stay late on a starved host": (
        "starved P10 recovers",
        [STILL_LATE, change("recovery", waits={"replica 1": 1})],
    ),
    "it stays stale on a starved host": (
        "late P10 recovers",
        [change("recovery", answers=[detection("late_signals", t1=49, fresh=False)], waits={"replica 1": 1})],
    ),
    "they stay late with cores to spare": ("late P10 recovers", [STILL_LATE]),
    "later than its wait explains": ("late P8 in 50 ms", [SLOW_FLAG, change("flood", waits={"replica 1": 0.005})]),
    "an alert is backdated": ("late P8 true time", [change("flood", early=[alerts(20.05, None)])]),
    "a crowd is flagged": ("breach P8 false alert", [add("alerts", alerts(22, 21.5, CROWD_KEY))]),
    "blind in silence": ("late P9 says so", [change("warning", answers=[detection()])]),
    "only an input is blamed": ("late P9 says so", [change("warning", answers=[detection("sflow_silent")])]),
    "no metric says so": ("late P9 says so", [change("warning", answers=[detection("no_rates", metric_causes=[])])]),
    "no problem is listed": ("late P9 says so", [change("warning", answers=[detection("no_rates", problems=[])])]),
    "the command prints none": ("late P9 says so", [change("warning", printed="Nothing is wrong.")]),
    "no sure rate": ("late P9 sure rate", [change("warning", answers=[detection("cuts", state="weakened")])]),
    "no metric of it": ("late P9 sure rate", [change("warning", answers=[detection("no_rates", metric_sure=[])])]),
    "counts stay held back": ("late P10 recovers", [change("recovery", answers=[detection(holding=["1"])])]),
    "memory levels off": ("", [memory(50, 100, 101)]),
    "memory keeps growing": ("late P10 memory", [memory(50, 100, 150)]),
    "a neighbour is banned": ("breach P11 no proof", [add("bans", bans(41.5, 2))]),
    "an allowed address is banned": (
        "breach P11 no proof",
        [change("traffic", key=ALLOWED_KEY), change("bans", prefixes=[host_of(ALLOWED_KEY, 1)])],
    ),
    "a ban comes before its proof": ("breach P11 no proof", [add("bans", bans(40.4, 1))]),
    "a line bans the prefix": (
        "breach P11 no proof",
        [add("action", {"action": "ban", "actor": 0, "t": 41, "prefix": prefix_of(ATTACKED)})],
    ),
    "a confirmed unban is undone": ("breach P11 order stands", orders((True, 504), (False, 200))),
    "a refused ban takes effect": ("breach P11 order stands", orders((True, 503))),
    "a ban outlasts its linger": ("late P11 ban ends", [add("bans", bans(50, 1))]),
    "the victim is not banned": ("late P11 victim is banned", [change("bans", prefixes=[])]),
    "one shard makes another stale": ("late shards apart", [change("other_shard", fresh=False)]),
    "it stays weakened": ("late P10 recovers", [change("recovery", answers=[detection("cuts", fresh=True)])]),
    "it stays stale": ("late P10 recovers", [change("recovery", answers=[detection(fresh=False)])]),
    "an alert never ends": ("late P10 recovers", [change("recovery", answers=[detection(active=1)])]),
    "a node crashes": ("breach stays up", [add("node", node("switch 0", "crash", 40, code=-11))]),
    "a node crashes as it stops": ("breach stays up", [add("node", node("switch 0", "stop", 40, signal=15, code=-6))]),
    "a read fails": ("breach HTTP status", [change("read", status=500)]),
    "saved with no stamp": ("breach HTTP status", [change("publish", acks=[])]),
    "the run breaks off": ("breach makes progress", [lambda history: history["end"].clear()]),
}


class DoctoredHistories(unittest.TestCase):
    def test_each_gives_its_finding_and_no_other(self) -> None:
        for name, (expected, edits) in CASES.items():
            with self.subTest(name):
                history = defaultdict(list, right_history())
                for edit in edits:
                    edit(history)
                found = {f"{finding.kind} {finding.check}" for finding in find(history.__getitem__)}
                self.assertEqual(found, {expected} - {""})


class Recording(unittest.IsolatedAsyncioTestCase):
    async def test_a_publish_that_the_end_of_the_run_cuts_short_is_recorded_as_unknown(self) -> None:
        async def cut_short(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            await reader.readline()
            call.cancel()
            writer.close()

        async with await asyncio.start_server(cut_short, "127.0.0.1", 0) as server:
            replica = Mock(id=0, life=1, connect=lambda: asyncio.open_connection(*server.sockets[0].getsockname()))
            cluster, connection = Mock(replicas=[replica], shards=1), Connection(replica, "token")
            call = asyncio.create_task(Clients(cluster, "token", range(OLD, NEW), 1, 1).publish(connection, OLD))
            with self.assertRaises(asyncio.CancelledError):
                await call
            connection.close()
        cluster.recorder.add.assert_called_once()
        recorded = cluster.recorder.add.call_args.kwargs
        self.assertIn(recorded["status"], UNKNOWN)
        self.assertLessEqual(recorded["t0"], recorded["t1"])


if __name__ == "__main__":
    unittest.main()
