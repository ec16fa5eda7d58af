"""Small steps that the operator's scripts share."""
import sys

from nodes import now, sleep, until


CONTROL = "--control" in sys.argv


def verdict(broken, text):
    print(("BUG: " if broken else "ok: ") + text)
    return int(bool(broken))


def save(c, replica, counts):
    assert until(lambda: c.publish(replica, counts) != 503, 10), "a publish was refused"


def fresh_totals(c, replica, prefixes, seconds=10):
    """The first fresh answer, or None."""
    end = now() + seconds
    while now() < end:
        fresh, totals = c.read(replica, prefixes)
        if fresh:
            return totals
        sleep(0.05)
    return None
