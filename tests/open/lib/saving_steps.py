"""Small steps that several scripts share."""
import signal
import sys
from nodes import P, now, sleep

CONTROL = "--control" in sys.argv
TERM = signal.SIGTERM


def verdict(broken, text):
    print(("BUG: " if broken else "ok: ") + text)
    return int(bool(broken))


def save(c, replica, times, prefix=P(1)):
    """Has `times` packets confirmed, one in each publish."""
    for _ in range(times):
        assert c.publish(replica, {prefix: (1, 1)}) == 200, "a publish was not saved"


def packets(c, replica, prefix=P(1)):
    """(fresh, packets), or (None, None) if the replica gives no answer."""
    fresh, totals = c.read(replica, [prefix])
    return (None, None) if fresh is None else (fresh, totals[prefix][1])


def watch(c, replicas, seconds):
    """Each replica's answers as they changed, as (seconds, fresh, packets)."""
    began, seen = now(), {r: [] for r in replicas}
    while now() < began + seconds:
        for r in replicas:
            answer = packets(c, r)
            if not seen[r] or seen[r][-1][1:] != answer:
                seen[r].append((round(now() - began, 2), *answer))
        sleep(0.01)
    return seen


def complaints(c):
    return [line for line in c.cli("status")[1].splitlines() if line.startswith(("!", "Nothing"))]
