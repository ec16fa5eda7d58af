"""Promise U3: after an unban, the next ban needs proof from traffic after the exemption's end.
Trigger: a flood is blackholed, ends, and is unbanned. With no traffic at all, the group's response is then changed
to a diversion.
Result: the lifted ban comes back as a diversion of the /24. In the control the ban was made by hand."""
from ban_site import LIMIT, ROUTES, SCRUB, Site, group, until
from actions_rig import CONTROL, run
from nodes import sleep


def main(root):
    def rules(response):
        return (
            LIMIT + "[actions]\nlinger_ms = 600000\n" + ROUTES + SCRUB + group("acme", "10.0.1.0/24", response=response)
        )

    site = Site(root, rules("blackhole")).up()
    site.must("ban", "10.0.1.7") if CONTROL else site.send("10.0.1.7", 4000, 4000)
    assert until(site.hops, 10), "nothing was banned"
    sleep(4)
    site.must("unban", "10.0.1.7")
    assert until(lambda: not site.hops(), 10), "the unban did nothing"
    site.apply(rules("scrub"))
    until(site.hops, 6)
    return bool(site.hops()), f"expected no route after the unban; got {site.hops()}"


run(main)
