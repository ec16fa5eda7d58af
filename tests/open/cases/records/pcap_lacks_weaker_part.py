"""Promise H3: a sample has up to 500 headers from all parts of an attack.
Trigger: a host is banned for a SYN flood of 2,000 pps that lasts 10 s. Then it gets 5 million pps of UDP for 4 s,
under sFlow.
Result: its pcap file has no packet of the first 10 s. In the control the second part has 5,000 pps."""
from record_site import ACTIONS, LIMIT, SFLOW, Site, unix
from actions_rig import CONTROL, run
from traffic import SYN


def main(root):
    site, rate = Site(root, LIMIT + ACTIONS, SFLOW).up(), 10 if CONTROL else 10000
    first = site.flood("10.0.1.7", 2000, catch_up=0.05, **SYN)
    site.sflow(10, rate, ("192.0.2.1", 10 * rate))
    first.kill()
    site.sflow(4, rate, ("10.0.1.7", 500 * rate))
    site.sflow(5, rate, ("192.0.2.1", 10 * rate))
    (attack,) = site.attacks(prefix="10.0.1.7")
    packets = site.sample(name=attack["sample"])
    early = sum(when < unix(attack["started"]) + 8 for when, _, _ in packets)
    return not early, f"expected packets from both parts; got {early} of {len(packets)} from the first 8 s"


run(main)
