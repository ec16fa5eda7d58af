"""Promise: a limit on a kind counts every packet that fits it, or `status` says what is in the way (D19, W1).
Trigger: whole frames reach an interface. They are IPv6 UDP from port 123, with 80 bytes of destination options.
Result: ten times the limit raises no alert, and detection is `full`."""
import struct
import time
from ipaddress import ip_address

from inputs_site import CONTROL, MACS, Site, Stream, give_up, mirror, until, verdict

RULES = '[detect]\npps = 1000000\n[[detect.limit]]\nmatch = { protocol = "udp", source_ports = [123] }\nhost_pps = 1000'
options = b"" if CONTROL else bytes([17, 9, 0x1E, 76]) + bytes(76)
load = options + struct.pack("!4H", 123, 4444, 408, 1) + bytes(400)
head = struct.pack("!IHBB", 6 << 28, len(load), 60 if options else 17, 64)
frame = MACS + b"\x86\xdd" + head + ip_address("2001:db8:f::1").packed + ip_address("2001:db8::9").packed + load

site = Site()
tap = mirror()
site.init(["2001:db8::/48"], RULES, '[[input]]\ninterface = "mirror0"')
stream = Stream(lambda: tap.send(frame), 100)
site.start()
time.sleep(3)
stream.per_second = 10_000
alerts = until(site.alerts, 6)
packets, detection = site.total("2001:db8::/48")[1], site.detection()
if not alerts and packets < 30_000:
    give_up("the flood did not arrive")
verdict(
    not alerts and detection["state"] == "full",
    f"expected an alert or a report; got {len(alerts)} alerts for {packets} packets, and {detection}",
)
