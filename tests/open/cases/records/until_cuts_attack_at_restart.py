"""Promises H1 and H2: `until` only chooses attacks, and a victim's record runs to its flood's end.
Trigger: the actors restart in turn during a flood. The search ends at a time before the restarts.
Result: it says that the attack ended at the last restart, although the flood still goes on. The control has no
restarts."""
import time
from record_site import LIMIT, Site, utc
from actions_rig import CONTROL, run
from nodes import sleep


def main(root):
    site = Site(root, LIMIT).up()
    site.flood("10.0.1.7", 5000, via=[3], catch_up=0.02)
    sleep(3)
    midnight = utc(time.time())
    if not CONTROL:
        site.restart(0, 1, 2)
    sleep(10)
    (whole,), (found,) = site.attacks(prefix="10.0.1.7"), site.attacks(prefix="10.0.1.7", until=midnight)
    assert whole["active"], whole
    return (
        not found["active"],
        (
            f"expected an active attack of {whole['duration_ms']} ms, as without `until`; "
            f"got active: {found['active']}, and {found['duration_ms']} ms"
        ),
    )


run(main)
