"""Promise U3: after an unban no flood gets the prefix banned for ten minutes, and the next ban needs new traffic.
Trigger: a flood gets a /24 diverted, and ends. The /24 is unbanned. The response's length then goes from 24 to 23.
Result: the old proof diverts the /23, with the exempt /24 in it. The control changes only a community."""
from ban_site import LIMIT, SCRUB, Site, group, until
from actions_rig import CONTROL, run
from nodes import sleep


def main(root):
    rules = LIMIT + '[actions]\nlinger_ms = 600000\njson_lines = "lines"\n' + SCRUB
    rules += group("one", "10.0.2.0/23", response="scrub")
    site = Site(root, rules, speakers=()).up()
    site.burst("10.0.2.7", 4000, 1.5)
    assert until(lambda: site.bans() == ["10.0.2.0/24"], 10), site.bans()
    sleep(4)
    site.must("unban", "10.0.2.0/24")
    assert until(lambda: site.bans() == [], 10), site.bans()
    sleep(1)
    site.apply(rules.replace(":777", ":778") if CONTROL else rules.replace("v4 = 24", "v4 = 23"))
    return until(site.bans, 4), f"expected no ban after the unban; the list has {site.bans()}"


run(main)
