"""Two routers each mirror to their own ingress, and one [[input]] names both tunnels' ends. Both ingresses read as
blind for good while they count everything. --control: the routers are named by one prefix, 192.0.2.0/30."""
import socket
import struct
import sys
import threading
from nodes import Cluster, P, isolated, sh, sleep
from packets import frame

FROM = '["192.0.2.0/30"]' if "--control" in sys.argv else '["192.0.2.1", "192.0.2.2"]'


def main(root):
    sh("sysctl -qw net.ipv6.conf.default.disable_ipv6=1")
    c, wires = Cluster(root, 2, 1000, options="--threshold-pps 5000"), []
    for r in range(2):
        sh(f"ip link add in{r} type veth peer name out{r} && ip link set in{r} up && ip link set out{r} up")
        with c.file.open("a") as f:  # On real hosts both interfaces have one name, and one stanza serves all.
            f.write(
                f'\n[[input]]\nreplicas = [{r}]\ninterface = "in{r}"\ninside = "erspan"\n'
                f'mirror_from = {FROM}\nmirror_to = ["198.51.100.0/24"]\n'
            )
        load = struct.pack("!HHI", 0x1000, 0x88BE, 1) + b"\x10" + bytes(7) + frame(f"10.0.{r}.7", 100)
        ip = struct.pack(
            "!BBHIBBH4s4s",
            0x45,
            0,
            20 + len(load),
            0,
            64,
            47,
            0,
            bytes([192, 0, 2, 1 + r]),
            bytes([198, 51, 100, 5 + r]),
        )
        s = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
        s.bind((f"out{r}", 0))
        wires.append((s, b"\x02" * 12 + b"\x08\x00" + ip + load))

    def mirror():
        while True:
            sleep(0.005)
            for s, packet in wires:
                s.send(packet)

    threading.Thread(target=mirror, daemon=True).start()
    c.up()
    sleep(6)
    totals, states = c.read(0, [P(0), P(1)])[1], [c.status(("replica", r))["detection"] for r in range(2)]
    print(totals, states, *c.cli("status"), sep="\n")
    assert all(t[1] > 300 for t in totals.values())
    return int(any("input_silent" in s["causes"] for s in states))


isolated(main)
