"""Small steps that the operator's scripts share."""
import sys

from nodes import until


CONTROL = "--control" in sys.argv


def verdict(broken, text):
    print(("BUG: " if broken else "ok: ") + text)
    return int(bool(broken))


def save(c, replica, counts):
    assert until(lambda: c.publish(replica, counts) != 503, 10), "a publish was refused"
