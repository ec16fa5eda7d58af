"""Promise A4: a ban lasts until its address has not been over the limit for linger_ms.
Trigger: a host passes its limit on NTP, and then its limit on SYNs. The limit on SYNs is then raised. That on NTP
stays.
Result: the ban is lifted ten minutes early. In the control the floods come in the other order."""
from ban_site import ROUTES, Site, until
from actions_rig import CONTROL, run
from nodes import sleep
from traffic import NTP, SYN


def main(root):
    def rules(syns):
        return (
            '[[detect.limit]]\nmatch = { protocol = "udp", source_ports = [123] }\nhost_pps = 500\n'
            f'[[detect.limit]]\nmatch = {{ tcp_flags = "syn" }}\nhost_pps = {syns}\n[actions]\nlinger_ms = 600000\n'
            + ROUTES
        )

    site = Site(root, rules(500)).up()
    for kind in (SYN, NTP) if CONTROL else (NTP, SYN):
        site.burst("10.0.1.7", 2500, 2, catch_up=0.05, **kind)
        sleep(5)
    assert site.hops(), "nothing was banned"
    site.apply(rules(50000))
    lifted = until(lambda: not site.hops(), 8)
    return lifted, f"expected the ban for the NTP flood to stay; the router has {site.hops()}"


run(main)
