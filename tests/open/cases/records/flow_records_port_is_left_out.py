"""Promise D15 and docs/actions.md: a field of `kinds` is null where the packets differ.
Trigger: one NetFlow record says that a host got 50,000 packets from UDP port 123 within a second.
Result: the report's port is null. In the control the same packets come in five records."""
from record_site import LIMIT, NETFLOW, Site
from actions_rig import CONTROL, run


def main(root):
    site = Site(root, LIMIT, NETFLOW).up()
    site.idle(3)
    site.export(*[("10.0.1.7", 10000, 1)] * 5 if CONTROL else [("10.0.1.7", 50000, 1)])
    site.idle(8)
    kind = site.ended()[0]["kinds"][0]
    return kind["source_port"] != 123, f"expected udp from port 123; got {kind}"


run(main)
