"""Promise H2: each address that is proved to be over the limit has a record with that address as its victim.
Trigger: a client publishes ten times the limit for a tracked /32, which is then banned.
Result: its only record has a null victim and no victims. In the control the flood comes as packets."""
import time
from record_site import ACTIONS, LIMIT, Site
from actions_rig import CONTROL, replica, run
from nodes import sleep


def main(root):
    site = Site(root, LIMIT + ACTIONS).up()
    site.must("prefixes", "add", "10.0.1.7/32")
    sleep(2)
    if CONTROL:
        site.burst("10.0.1.7", 10000, 3)
    for _ in range(0 if CONTROL else 30):
        since = time.time()
        sleep(0.1)
        site.call(
            replica(3),
            f"/v1/publish?from={since:.3f}&to={time.time():.3f}",
            {"counts": [{"prefix": "10.0.1.7/32", "bytes": 100000, "packets": 1000}]},
        )
    assert site.bans() == ["10.0.1.7/32"], site.bans()
    found = [(one["victim"], one["victims"]) for one in site.ended()]
    return "10.0.1.7" not in dict(found), f"expected the victim 10.0.1.7; got (victim, victims) {found}"


run(main)
