"""Small steps that the operator's scripts share."""
import sys


CONTROL = "--control" in sys.argv


def verdict(broken, text):
    print(("BUG: " if broken else "ok: ") + text)
    return int(bool(broken))
