#!/usr/bin/env python3
"""Runs `tallycast bench`, and then shows where each kind of thread spent some seconds in the middle of the traffic.

usage: bench/thread_times.py PROGRAM SCENARIO [OPTIONS OF THE BENCHMARK]
"""

import subprocess
import sys
import time
from collections import Counter, defaultdict
from pathlib import Path
from typing import NamedTuple

SETTLING_S = 8
SPAN_S = 10


class Thread(NamedTuple):
    kind: tuple[str, str]
    # In its own code, in the kernel, and waiting for a core.
    seconds: tuple[float, float, float]


def look(parent: int) -> dict[Path, Thread]:
    threads = {}
    for children in Path(f"/proc/{parent}/task").glob("*/children"):
        for pid in children.read_text().split():
            role = Path(f"/proc/{pid}/comm").read_text().split()[0]
            for task in Path(f"/proc/{pid}/task").iterdir():
                name, _, rest = (task / "stat").read_text().partition("(")[2].rpartition(") ")
                fields = rest.split()
                ran_ns, queued_ns, _ = map(int, (task / "schedstat").read_text().split())
                user, kernel = int(fields[11]), int(fields[12])
                ran_s = ran_ns / 1e9
                user_s = ran_s * user / max(user + kernel, 1)
                kind = (role, name if name.startswith("tc-") else "other")
                threads[task] = Thread(kind, (user_s, ran_s - user_s, queued_ns / 1e9))
    return threads


def disk_shares(threads: dict[Path, Thread], until: float) -> Counter[Path]:
    """The percentage of looks at which each thread of a witness waited for the disk."""
    watched = [task for task, thread in threads.items() if thread.kind[0] == "witness"]
    seen: Counter[Path] = Counter()
    looks = 0
    while time.monotonic() < until:
        seen.update(task for task in watched if (task / "stat").read_text().rpartition(") ")[2][0] == "D")
        looks += 1
        time.sleep(0.007)
    return Counter({task: 100 * count // looks for task, count in seen.items()})


def main() -> int:
    with subprocess.Popen([sys.argv[1], "bench", *sys.argv[2:]]) as run:
        while run.poll() is None and not any(thread.kind[0] == "replica" for thread in look(run.pid).values()):
            time.sleep(1)
        time.sleep(SETTLING_S)
        began, before = time.monotonic(), look(run.pid)
        on_disk = disk_shares(before, began + SPAN_S)
        span_s, after = time.monotonic() - began, look(run.pid)
    kinds = defaultdict(list)
    for task in before.keys() & after.keys():
        kinds[after[task].kind].append(task)
    print("role, thread, how many, cores, and % of each one's time: own code, kernel, waiting for a core, on disk")
    for kind, tasks in sorted(kinds.items()):
        user, kernel, queued = (
            sum(after[it].seconds[at] - before[it].seconds[at] for it in tasks) / span_s for at in range(3)
        )
        if user + kernel > 0.02:
            shares = [100 * part / len(tasks) for part in (user, kernel, queued)]
            shares.append(sum(on_disk[it] for it in tasks) / len(tasks))
            print(*kind, len(tasks), f"{user + kernel:.2f}", *(f"{share:.1f}" for share in shares))
    return run.returncode


if __name__ == "__main__":
    sys.exit(main())
