"""Promise A8: a rule widens to a whole protocol only where four narrower ones would not do.
Trigger: an attack uses five source ports, one after the other, for 6 s each. linger_ms is 4000.
Result: the rules of ports that ended long ago stay, so the fifth gets all UDP to the victim discarded. The control
pauses between the ports."""
from ban_site import LIMIT, ROUTES, Site, until
from actions_rig import CONTROL, run
from nodes import sleep


def main(root):
    site = Site(root, LIMIT + "[actions]\nlinger_ms = 4000\n" + ROUTES + "flowspec = true\n").up()
    for port in (19, 123, 389, 1900):
        site.burst("10.0.1.7", 4000, 3 if CONTROL else 6, source_port=port, size=468, catch_up=0.5)
        assert until(site.filters, 3), f"port {port} got no rule"
        if CONTROL:
            assert until(lambda: not site.filters(), 15)
    site.flood("10.0.1.7", 4000, source_port=11211, size=468, catch_up=0.5)
    sleep(8)
    assert site.filters(), "there is no rule"
    wide = [rule for rule in site.filters() if "port" not in rule]
    return bool(wide), f"expected a rule for port 11211, the only one that is flooding; got {site.filters()}"


run(main)
