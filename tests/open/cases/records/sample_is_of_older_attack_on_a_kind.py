"""Promise H3 and docs/actions.md: /v1/sample?prefix= gives the packets of the latest attack. The page's pcap button
uses it.
Trigger: a /24 passes its limit on UDP from port 53. After that has ended, traffic from port 123 passes its limit on
all traffic.
Result: the call gives the first attack's packets. The control leaves the first attack out."""
from record_site import DNS, Site
from actions_rig import CONTROL, run


def main(root):
    site = Site(
        root, '[detect]\npps = 10000\n[[detect.limit]]\nmatch = { protocol = "udp", source_ports = [53] }\npps = 1000\n'
    ).up()
    if not CONTROL:
        site.burst("10.0.1.0/24", 2500, 2, **DNS)
        site.ended()
    site.burst("10.0.1.0/24", 25000, 2)
    assert site.ended()[0]["match"] is None
    ports = {port for _, _, port in site.sample(prefix="10.0.1.0/24")}
    return ports != {123}, f"expected packets from port 123; got packets from {ports}"


run(main)
