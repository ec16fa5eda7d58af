"""Promise H2: a victim's record runs from its flood's start to its end.
Trigger: with hold_ms = 30000, a host gets a flood of 2 s. Ten seconds after it, the actors restart in turn.
Result: the record says for good that the flood lasted until the last restart. The control has no restarts."""
from record_site import LIMIT, Site
from actions_rig import CONTROL, run
from nodes import sleep


def main(root):
    site = Site(root, LIMIT + "hold_ms = 30000\n").up()
    site.burst("10.0.1.7", 5000, 2, via=[3])
    sleep(10)
    if not CONTROL:
        site.restart(0, 1, 2)
    found = site.ended(40, prefix="10.0.1.7")
    lasted = max(one["duration_ms"] for one in found)
    return lasted > 5000, f"expected a length of 2 s; got {[(one['victim'], one['duration_ms']) for one in found]}"


run(main)
