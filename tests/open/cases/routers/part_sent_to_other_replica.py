"""A router sends one of its ports only to a replica that is not its owner. A flood there is missed, with no report."""

import time

from inputs_site import Exporter, Site, Stream, udp, until, verdict

INPUTS = "".join(f'[[input]]\nreplicas = [{i}]\nsflow = "127.0.0.{21 + i}:6343"\n' for i in range(2))
ROUTER = '[[exporter]]\nfrom = "127.0.0.1"\nowner = 0\nsends = "sflow"\nborder_ports = [1, 2]\nsampling = 10\n'

site = Site()
site.init(["10.0.1.0/24", "10.0.2.0/24"], "[detect]\npps = 500", INPUTS + ROUTER, replicas=2)
site.start()
to_owner, to_other = Exporter(replica=0), Exporter(replica=1)
Stream(lambda: to_owner.send([to_owner.sample(udp("10.0.1.7"), 10, port=1)]), 10)
time.sleep(3)
Stream(lambda: to_other.send([to_other.sample(udp("10.0.2.7"), 10, port=2)]), 500)
alerts = until(site.alerts, 12)
causes = [cause for i in range(2) for cause in site.detection(i)["causes"] if cause.startswith(("sflow", "exporter"))]
verdict(not alerts and not causes, f"expected an alert or a cause for ten times the limit; got {alerts} and {causes}")
