"""Promise H2: the records of one alert share its id.
Trigger: one actor restarts between attacks. Then eight hosts of one /24 are flooded at once, three times.
Result: the victims of one alert have different ids, and some have the id of another alert. The control has no
restart."""
from record_site import LIMIT, Site
from actions_rig import CONTROL, run


def main(root):
    site = Site(root, LIMIT).up()
    site.burst("10.0.1.7", 5000, 1)
    site.ended()
    if not CONTROL:
        site.restart(0, pause=3)
    for third in (2, 3, 4):
        site.burst(f"10.0.{third}.8/29", 24000, 2)
    ids = {}
    for one in site.ended():
        ids.setdefault(one["prefix"], set()).add(one["id"])
    every = [number for some in ids.values() for number in some]
    return len(every) != len(ids) or len(set(every)) != len(ids), f"expected one id for each alert; got {ids}"


run(main)
