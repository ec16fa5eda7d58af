"""Promises H1 and H2: a victim's record runs to its flood's end, and a search finds the attacks that went on between
two times.
Trigger: with hold_ms = 10000, a host gets a flood of 2 s.
Result: its report says that it lasted 2 s, and that it ended 12 s after it started. A search from 5 s after the
flood finds it.
The control's hold is 100 ms."""
import time
from record_site import LIMIT, Site, unix, utc
from actions_rig import CONTROL, run


def main(root):
    site = Site(root, LIMIT + f"hold_ms = {100 if CONTROL else 10000}\n").up()
    site.send("10.0.1.7", 10000, 20000)
    stopped = time.time()
    attack = site.ended(30, prefix="10.0.1.7")[0]
    found = site.attacks(since=utc(stopped + 5))
    return (
        found,
        (
            f"expected no attack from 5 s after the flood; got {len(found)}. The record lasted"
            f" {attack['duration_ms'] / 1000:.1f} s, and ends {unix(attack['ended']) - unix(attack['started']):.1f} s"
            " after its start"
        ),
    )


run(main)
