"""docs/actions.md: a ban that new rules lift needs a new flood to come back.
Trigger: one flow record of 30 s gets a host banned. A higher limit lifts the ban, and the old limit is then put back.
Result: the ban returns with no new traffic. The control goes to a third, high limit."""
from ban_site import FlowSite, group
from actions_rig import CONTROL, run


def main(root):
    def rules(pps):
        return '[detect]\npps = 100000000\n[actions]\njson_lines = "lines"\n' + group("a", "10.0.2.0/24", host_pps=pps)

    site = FlowSite(root, rules(1000), speakers=()).up()
    site.idle(2)
    site.export(("10.0.2.7", 300000, 30))
    site.idle(6)
    assert site.bans() == ["10.0.2.7/32"], site.bans()
    site.apply(rules(900000))
    site.idle(5)
    assert site.bans() == [], site.bans()
    site.apply(rules(800000 if CONTROL else 1000))
    site.idle(3)
    return site.bans(), f"expected no ban without a new flood; the list has {site.bans()}"


run(main)
