"""Small steps that several scripts share."""
import sys

from nodes import P


CONTROL = "--control" in sys.argv


def verdict(broken, text):
    print(("BUG: " if broken else "ok: ") + text)
    return int(bool(broken))


def save(c, replica, times, prefix=P(1)):
    """Has `times` packets confirmed, one in each publish."""
    for _ in range(times):
        assert c.publish(replica, {prefix: (1, 1)}) == 200, "a publish was not saved"
