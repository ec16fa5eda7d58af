"""Promise: an attack's record depends only on its ingresses' samples (P13). Each victim has one, and pulses that are
at most `hold_ms` apart are one attack (detection.md, "Past attacks").
Trigger: during one steady flood, `restore` a backup, or with the argument `actors`, `apply` other actors four times.
Result: the flood has several records.
The control only takes the backup, or applies the same actors again.
"""

import sys

from actions_rig import CONTROL, replica, run
from ban_site import LIMIT, Site
from nodes import now, sleep

HOLD_SECONDS = 5


def rules(*actors):
    return f"{LIMIT}hold_ms = {1000 * HOLD_SECONDS}\n[actions]\nactors = {list(actors)}\n"


def main(root):
    site = Site(root, rules(0, 1, 2), speakers=(), replicas=7).up()
    site.must("apply")
    site.must("backup", root / "backup")
    flood = site.flood("10.0.7.7", 4000, via=[3])
    sleep(3)
    if "actors" in sys.argv:
        for actors in [(4, 5, 6), (0, 1, 2)] * 2:
            site.apply(rules(0, 1, 2) if CONTROL else rules(*actors))
            sleep(4)
    elif not CONTROL:
        began = now()
        site.must("restore", root / "backup")
        assert site.ready() and now() - began < HOLD_SECONDS / 2, "the restore took too long"
    sleep(5)
    flood.kill()
    sleep(HOLD_SECONDS + 12)
    print(site.must("attacks"))
    code, answer = site.call(replica(3), "/v1/attacks")
    assert code == 200 and answer["fresh"] and answer["attacks"], answer
    records = [(one["victim"], one["duration_ms"]) for one in answer["attacks"]]
    return len(records) != 1, f"expected one record; got these victims and lengths in ms: {records}"


run(main)
