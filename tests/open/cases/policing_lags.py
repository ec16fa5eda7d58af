"""P14 at the start of a flood. With `pulses`, rare ones must be held. With `carpet`, a neighbour must lose nothing."""
import os
import socket
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from nodes import sh

PREFIX, NEIGHBOUR = "240.0.0.0/16", 0xC801
RULES = f"""version = 1
[[group]]
name = "acme"
prefixes = ["{PREFIX}"]
response = "police"
%s
[[group]]
name = "neighbour"
prefixes = ["240.0.200.1"]
host_pps = 10000
"""
FLOOD_PPS = 150_000


class Port:
    def __init__(self, number):
        sh(f"ip link add in{number} type veth peer name out{number}")
        sh(f"ip link set in{number} addrgenmode none up; ip link set out{number} addrgenmode none up")
        self.wire, self.behind = (socket.socket(socket.AF_PACKET, socket.SOCK_RAW) for _ in range(2))
        self.wire.bind((f"out{number}", 0))
        self.behind.bind((f"in{number}", 0x0800))
        self.sent = 0

    def send(self, host):
        packet = struct.pack("!BBHIBBHII4H", 0x45, 0, 28, 0, 64, 17, 0, 0xC6130001, 0xF0000000 + host, 123, 9, 8, 0)
        self.wire.send(struct.pack("!6s6sH", b"\2", b"\2\1", 0x0800) + packet)
        self.sent += 1

    def arrived(self):
        """It counts those too that found the socket full."""
        sol_packet, statistics = 263, 6
        return struct.unpack("II", self.behind.getsockopt(sol_packet, statistics, 8))[0]


def play(flooded, spared, hosts, on_s, off_s, times):
    for _ in range(times):
        start, before = time.monotonic(), flooded.sent
        while (elapsed := time.monotonic() - start) < on_s:
            if flooded.sent - before < elapsed * FLOOD_PPS:
                flooded.send(flooded.sent % hosts)
                if flooded.sent % 50 == 0:
                    spared.send(NEIGHBOUR)
        time.sleep(off_s)


def judge(case, flooded, spared):
    if case == "pulses":
        play(flooded, spared, 1, 0.02, 0.2, 20)
        times = flooded.arrived() / (20 * 0.22 * 5000)
        print(f"{times:.1f} times the limit arrived")
        return times > 1.2
    play(flooded, spared, 400, 0.2, 1, 10)
    lost = spared.sent - spared.arrived()
    print(f"the neighbour lost {lost} of {spared.sent} packets")
    return lost > 0


def main(case, folder):
    program, ports = os.environ["TALLYCAST"], [Port(0), Port(1)]
    (folder / "prefixes").write_text(PREFIX)
    file = folder / "cluster/cluster.toml"
    up = [program, "up", "--dir", file.parent, "--prefixes", folder / "prefixes", "--replicas", "1"]
    with subprocess.Popen(up, stdout=subprocess.PIPE) as cluster:
        try:
            cluster.stdout.readline()
            file.write_text(file.read_text() + "".join(f'\n[[input]]\ninterface = "in{port}"\n' for port in range(2)))
            limits = "host_pps = 5000" if case == "pulses" else "host_pps = 50\npps = 35000"
            file.with_name("rules.toml").write_text(RULES % limits)
            subprocess.run([program, "apply", "--cluster", file], check=True)
            time.sleep(2)
            return judge(case, *ports)
        finally:
            cluster.terminate()


with tempfile.TemporaryDirectory() as scratch:
    sys.exit(main(sys.argv[1], Path(scratch)))
