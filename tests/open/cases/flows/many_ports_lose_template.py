"""Promise: I12, I16. NetFlow 9 records are counted once their template has come.
Trigger: each datagram comes from a new UDP port, as from an exporter that opens a socket for each. The template
never changes.
Result: after the 65th copy of the template nothing more is counted. The control uses 20 ports in turn."""
import socket
from flowrig import CONTROL, Router, Site, ticks, verdict

site, router, ports = Site("sampling = 1"), Router(9), iter(range(1000))
for turn in ticks(10):
    for send in (router.templates, lambda: router.flow(100)):
        router.socket.close()
        router.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        router.socket.bind(("127.0.0.1", 20000 + next(ports) % (20 if CONTROL else 1000)))
        send()
faults, total = site.faults(), site.packets()
verdict(total != 10_000, f"expected 10,000 packets; got {total:,}, faults {faults}")
