"""A replica that polls the C library as a forwarding plane would, and records what it is told. flags.py runs it."""

import ctypes
import itertools
import json
import sys
import time
from ctypes import byref, c_bool, c_int, c_int64, c_size_t, c_uint32, c_uint64, c_void_p
from pathlib import Path

from flag_checks import KEYS, LIMIT_PPS, MAX_AGE_MS, flooded_key

OK, STALE = 0, 3
EVENTS = {1: "over", 2: "under", 4: "settled"}


def structure(**fields: type) -> type:
    return type("Structure", (ctypes.Structure,), {"_fields_": list(fields.items())})


Entry = structure(key=c_uint32, bytes=c_uint64, packets=c_uint64)
Told = structure(kind=c_int, key=c_uint32, variable=c_void_p, tag=c_uint64, result=c_int, in_rates=c_bool)


def main(library: str, folder: Path, number: int, replicas: int) -> None:
    c = ctypes.CDLL(library)
    for name in ("open", "find_variable", "make_adder", "follow"):
        getattr(c, f"tallycast_{name}").restype = type("Handle", (c_void_p,), {})
    c.tallycast_now.restype, c.tallycast_is_over.restype = c_int64, c_bool
    replica = c.tallycast_open(bytes(folder / "cluster.toml"), number, None, c_size_t(0))
    variable = c.tallycast_find_variable(replica, b"counts")
    adder = c.tallycast_make_adder(variable)
    follower = c.tallycast_follow(variable, byref(c_uint32(0)), c_size_t(1), MAX_AGE_MS)
    run, told = f"{number}-{time.monotonic_ns():020}", (Told * 64)()
    file = (folder / f"run-{run}.jsonl").open("w", buffering=1)

    def note(kind: str, **facts: object) -> None:
        file.write(json.dumps({"kind": kind, "run": run, "t": time.monotonic(), **facts}) + "\n")

    for turn in itertools.count():
        began, key = c.tallycast_now(), flooded_key(time.monotonic())
        time.sleep(0.005)
        c.tallycast_mark_between(adder, c_int64(began), c_int64(began + 5_000_000))
        for each, share in ((key, 4), (KEYS - 1, 0.9)):
            c.tallycast_add(adder, each, c_uint64(0), c_uint64(int(share * LIMIT_PPS * 0.005 / replicas)))
        if turn % 4 == 0:
            note("submit", tag=turn)
            if c.tallycast_submit(variable, byref(Entry(0, 0, 1)), c_size_t(1), None, c_uint64(turn)) != OK:
                note("settled", tag=turn, result="refused")
            total, age, asked = (c_uint64 * 2)(), c_int64(), time.monotonic()
            result = c.tallycast_peek(follower, c_size_t(0), c_int64(c.tallycast_now()), total, byref(age))
            if result in (OK, STALE):
                note("peek", t0=asked, fresh=result == OK, age_ms=age.value / 1e6, packets=total[1])
        for event in told[: c.tallycast_take_events(replica, told, c_size_t(len(told)))]:
            if event.kind in EVENTS:
                result = {OK: "saved", 4: "refused"}.get(event.result, "unknown")
                is_over = c.tallycast_is_over(variable, event.key)
                note(EVENTS[event.kind], key=event.key, is_over=is_over, tag=event.tag, result=result)


if __name__ == "__main__":
    main(sys.argv[1], Path(sys.argv[2]), int(sys.argv[3]), int(sys.argv[4]))
