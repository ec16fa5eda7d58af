"""Promises H1 and H2: a victim's record runs from its flood's start to its end, and a search finds what went on
between two times.
Trigger: a NetFlow record says that a host got five times the limit for the last 10 s.
Result: the attack starts when the flood ended and lasted 0.0 s. A search for the time of the flood finds nothing.
In the control the same flood comes as packets."""
import time
from record_site import LIMIT, NETFLOW, Site, unix, until, utc
from actions_rig import CONTROL, run


def main(root):
    site = Site(root, LIMIT, NETFLOW).up()
    site.idle(3)
    began = time.time()
    if CONTROL:
        site.burst("10.0.1.7", 5000, 10)
    else:
        site.idle(10)
        site.export(("10.0.1.7", 50000, 10))
    assert until(
        lambda: site.idle(1) or [one["active"] for one in site.attacks(prefix="10.0.1.7")] == [False], 60
    ), site.attacks()
    (attack,) = site.attacks(prefix="10.0.1.7")
    found = site.attacks(since=utc(began + 1), until=utc(began + 9))
    return (
        not found or attack["duration_ms"] < 5000,
        (
            f"expected an attack of 10 s; got one of {attack['duration_ms']} ms that starts"
            f" {unix(attack['started']) - began:.1f} s late, and {len(found)} attacks between the flood's first and"
            " last second"
        ),
    )


run(main)
