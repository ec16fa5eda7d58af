"""I11: a move never counts anything twice.

Trigger: a router has two NetFlow probes, and both send to both replicas. One sends them the same datagrams. The other
has an exporter for each collector, with a source id of its own. The owner is changed by `apply`.
Result: about 2 s of the second probe count twice, and nothing reports it.
With --control the first probe also has a source id for each collector.
"""

import time

from fleet import Flows, declare, listeners
from inputs_site import CONTROL, Site, Stream, give_up, verdict

site = Site()
ADDRESS = "127.1.0.1"
site.init(["10.0.0.0/24", "10.0.1.0/24"], "[detect]\npps = 100000\ndetect_within_ms = 20000", listeners(2), replicas=2)
base = site.file.read_text()


def give_to(owner: int) -> None:
    site.file.write_text(base + declare("edge", ADDRESS, "flows", owner=owner))


def turn() -> None:
    for host, exporters in probes.items():
        for exporter in exporters:
            exporter.template()
            exporter.send(host)


give_to(0)
site.start()
probes = {
    "10.0.0.9": [Flows(ADDRESS, 9, 1 + i, (i,)) for i in (0, 1)] if CONTROL else [Flows(ADDRESS, 9, 1, (0, 1))],
    "10.0.1.9": [Flows(ADDRESS, 9, 256 + i, (i,)) for i in (0, 1)],
}
stream = Stream(turn, 100)
time.sleep(3)
give_to(1)
if (done := site.run("apply")).returncode:
    give_up(done.stdout)
time.sleep(7)
stream.per_second = 0
time.sleep(1.5)
if not site.metric("traffic_matched", 1):
    give_up("the router never moved")
totals = [site.total(f"10.0.{i}.0/24")[1] for i in (0, 1)]
verdict(max(totals) > stream.sent, f"expected at most {stream.sent} packets from each probe; got {totals}")
