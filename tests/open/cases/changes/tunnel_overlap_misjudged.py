"""P1, I3: two inputs that see the same packets are refused, and two that do not are read.

One input is a port with inside = "vxlan", and another is the host's own VXLAN interface.
Trigger, `loopback`: the tunnel ends at an address of the loopback interface, and the port has no address.
Trigger, `device`: the tunnel names another port as its `dev`, but its packets come by this one.
Result: both inputs count every packet, so 0.7 times the limit raises an alert, and nothing is reported.
Trigger, `apart`: the tunnel has another address and UDP port, and no `dev`. The mirror's port has a link-local address.
Result: the replica refuses to start, though the tunnel takes none of the mirror's packets.
With --control only the port is an input.
"""
import struct
import sys
import time

from inputs_site import CONTROL, MACS, Site, Stream, ip, ipv4, mirror, udp, verdict

LAYOUTS = {
    "loopback": ("198.51.100.5/32 dev lo", "id 7 local 198.51.100.5 dstport 4789"),
    "device": ("198.51.100.5/24 dev port0", "id 7 dev port1 dstport 4789"),
    "apart": ("fe80::1/64 dev port0", "id 9 local 198.51.101.5 remote 198.51.101.1 dstport 8472"),
}

site = Site()
address, tunnel = LAYOUTS[sys.argv[1]]
tap, _ = mirror("port0"), mirror("port1")
ip("link set port0 address 02:00:00:00:00:01", f"addr add {address}", "addr add 198.51.101.5/24 dev port1")
ip("route add 198.51.100.1 dev port0", f"link add vx0 type vxlan {tunnel} nolearning")
ip("link set vx0 addrgenmode none", "link set vx0 up")
inputs = '[[input]]\ninterface = "vx0"\n' * (not CONTROL) + '[[input]]\ninterface = "port0"\ninside = "vxlan"\n'
inputs += 'mirror_from = ["198.51.100.1"]\nmirror_to = ["198.51.100.5"]'
site.init(["10.0.1.0/24"], "[detect]\npps = 3000\nwindow_ms = 500", inputs)
if not site.start(must=False):
    verdict(sys.argv[1] == "apart", "the replica refused: " + " ".join(site.log("replica0").split())[-150:])
inner = udp("10.0.1.9")
load = struct.pack("!4H2I", 50000, 4789, 16 + len(inner), 0, 0x08000000, 7 << 8) + inner
frame = MACS + b"\x08\x00" + ipv4("198.51.100.5", 17, load, "198.51.100.1")
stream = Stream(lambda: tap.send(frame), 2100)
time.sleep(3)
causes, alerts = site.detection()["causes"], len(site.alerts())
stream.per_second = 0
time.sleep(1.2)
got = site.total("10.0.1.0/24")[1]
verdict(got > stream.sent, f"expected {stream.sent} packets; got {got}, {alerts} alerts, and causes {causes}")
