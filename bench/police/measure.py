#!/usr/bin/python3
"""Times policing with real packets: how soon a flood is held to its limit, how well, and what a neighbour loses.

It needs root, and runs everything in a new network namespace that has no way out. Four ports lead into a Linux router,
and each has a replica of its own. Every flood hits a new host, beside a neighbour that gets half of the same limit.
"""

import argparse
import json
import math
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Sequence
from dataclasses import asdict, dataclass, field
from pathlib import Path

BUILD = Path(__file__).resolve().parents[2] / "build/release"
PORTS = range(4)
# For each port. A sender that has no time to spare makes a flood that keeps changing its size.
SENDERS = range(4)
PREFIX, NEIGHBOUR = "240.0.0.0/16", "240.0.255.1"
WINDOW_MS, FLOOD_MS, PAUSE_MS, STAY_MS = 20, 200, 20, 35
PORT = """
link add out{0} type veth peer name in{0} address 02:00:00:00:01:02
link set out{0} addrgenmode none up
link set in{0} addrgenmode none up
address add 198.19.{0}.2/24 dev in{0}
"""
NETWORK = f"""
link set lo up
link add onward type veth peer name sink
link set onward addrgenmode none up
link set sink addrgenmode none up
address add 198.18.0.1/24 dev onward
neighbour add 198.18.0.2 lladdr 02:00:00:00:02:02 dev onward
route add {PREFIX} via 198.18.0.2
"""
RULES = """version = 1
[[group]]
name = "customer"
prefixes = ["{prefix}"]
host_pps = {limit}
pps = {wider}
response = "police"
"""


@dataclass
class Flood:
    address: str
    times: float
    start_ms: int
    moves: bool
    sent: list[int] = field(default_factory=lambda: [0] * FLOOD_MS)
    arrived: list[int] = field(default_factory=lambda: [0] * FLOOD_MS)

    def streams(self, limit: int) -> list[tuple[int, float, int, int]]:
        """Each has a port, a rate, and the milliseconds of the flood at which it starts and ends."""
        if not self.moves:
            return [(port, self.times * limit / len(PORTS), 0, FLOOD_MS) for port in PORTS]
        stays = enumerate(range(0, FLOOD_MS, STAY_MS))
        return [(nth % len(PORTS), self.times * limit, at, min(at + STAY_MS, FLOOD_MS)) for nth, at in stays]

    def delivered(self, limit: int) -> list[float]:
        """In multiples of the limit, for the window that begins at each millisecond."""
        allowed = limit * WINDOW_MS / 1000
        return [sum(self.arrived[at : at + WINDOW_MS]) / allowed for at in range(FLOOD_MS - WINDOW_MS + 1)]

    def held_after_ms(self, limit: int) -> int:
        """From then on, no window has over 1.2 times the limit."""
        return max((at + 1 for at, times in enumerate(self.delivered(limit)) if times > 1.2), default=0)


def percentile(values: Sequence[float], share: float) -> float:
    return sorted(values)[max(math.ceil(share * len(values)) - 1, 0)]


def play(options: argparse.Namespace) -> None:
    floods = []
    for nth in range(options.floods):
        moves = nth % 4 == 3
        # One port's senders cannot make the largest floods alone.
        times = {0: 2, 1: 100}.get(nth % 20, 2 * (12 if moves else 50) ** random.random())
        start_ms = 200 + nth * (FLOOD_MS + PAUSE_MS) + random.randrange(10)
        floods.append(Flood(f"240.0.{nth // 250}.{1 + nth % 250}", times, start_ms, moves))
    end_ms = floods[-1].start_ms + FLOOD_MS
    streams = [(flood, sender, *one) for flood in floods for one in flood.streams(options.limit) for sender in SENDERS]
    lines = [f"out{port} {NEIGHBOUR} {options.limit / 2 / len(PORTS)} 0 {end_ms}" for port in PORTS]
    for flood, sender, port, rate, start, end in streams:
        times_ms = f"{flood.start_ms + start} {flood.start_ms + end}"
        lines.append(f"out{port}/{sender} {flood.address} {rate / len(SENDERS)} {times_ms}")
    output = subprocess.check_output([options.tool, "sink"], input="\n".join(lines), text=True)
    counts = [list(map(int, line.split())) for line in output.splitlines()]
    for (flood, _, _, _, start, _), line in zip(streams, counts[len(PORTS) :]):
        for at, (sent, arrived) in enumerate(zip(line[::2], line[1::2]), start):
            flood.sent[at] += sent
            flood.arrived[at] += arrived
    if options.record:
        options.record.write_text(json.dumps(list(map(asdict, floods))))
    offered = [sum(flood.sent) * 1000 / FLOOD_MS / options.limit for flood in floods]
    print(f"{len(floods)} floods of {min(offered):.1f} to {max(offered):.1f} times the limit")
    held = [flood.held_after_ms(options.limit) for flood in floods]
    print(f"held after: p50 {statistics.median(held):.0f} ms, p99 {percentile(held, 0.99)} ms, worst {max(held)} ms")
    for name, moves in (("spread", False), ("moving", True)):
        windows = [times for flood in floods if flood.moves == moves for times in flood.delivered(options.limit)[50:]]
        low, middle, high = (percentile(windows, share) for share in (0.01, 0.5, 0.99))
        whole = f"{min(windows):.2f} to {max(windows):.2f}"
        print(f"delivered from 50 ms on, {name}: p1 {low:.2f}, p50 {middle:.2f}, p99 {high:.2f}, all {whole}")
    sent, arrived = (sum(sum(line[first::2]) for line in counts[: len(PORTS)]) for first in (0, 1))
    print(f"the neighbour lost {sent - arrived} of {sent} packets")


def measure(options: argparse.Namespace, folder: Path) -> None:
    subprocess.run(["ip", "-batch", "-"], input=NETWORK + "".join(map(PORT.format, PORTS)), text=True, check=True)
    for setting, value in (
        ("ip_forward", 1),
        *((f"conf/{name}/rp_filter", 0) for name in ("all", *map("in{}".format, PORTS))),
    ):
        Path("/proc/sys/net/ipv4", setting).write_text(str(value))
    (folder / "prefixes.txt").write_text(PREFIX + "\n")
    file = folder / "cluster/cluster.toml"

    def command(name: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([options.tallycast, name, "--cluster", file], capture_output=True, text=True)

    up = [
        options.tallycast,
        "up",
        "--dir",
        file.parent,
        "--prefixes",
        folder / "prefixes.txt",
        "--replicas",
        str(len(PORTS)),
    ]
    with subprocess.Popen([*up, *options.more], stdout=subprocess.PIPE) as cluster:
        try:
            if not cluster.stdout or not cluster.stdout.readline():
                sys.exit("error: the cluster did not start")
            inputs = (
                f'\n[[input]]\nreplicas = [{port}]\ninterface = "in{port}"\ncapture = "{options.capture}"\n'
                for port in PORTS
            )
            file.write_text(file.read_text() + "".join(inputs))
            rules = RULES.format(prefix=PREFIX, limit=options.limit, wider=4 * options.limit)
            file.with_name("rules.toml").write_text(rules)
            if (applied := command("apply")).returncode != 0:
                sys.exit(applied.stdout + applied.stderr)
            time.sleep(1)
            play(options)
            print(command("status").stdout if options.status else "", end="")
        finally:
            cluster.terminate()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tallycast", type=lambda path: Path(path).resolve(), default=BUILD / "tallycast")
    parser.add_argument("--tool", type=lambda path: Path(path).resolve(), default=BUILD / "police_traffic")
    parser.add_argument("--floods", type=int, default=100)
    parser.add_argument("--limit", type=int, default=20_000, help="packets a second for each host")
    parser.add_argument("--capture", choices=("auto", "xdp"), default="auto")
    parser.add_argument("--record", type=Path, help="a file for each flood's packets by the millisecond, as JSON")
    parser.add_argument("--status", action="store_true", help="show the cluster's status afterwards")
    parser.add_argument("more", nargs="*", help="options for `tallycast up`, after --")
    options = parser.parse_args()
    if os.readlink("/proc/self/ns/net") == os.environ.setdefault("MEASURE_HOME", os.readlink("/proc/self/ns/net")):
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
    with tempfile.TemporaryDirectory() as folder:
        measure(options, Path(folder))


if __name__ == "__main__":
    main()
