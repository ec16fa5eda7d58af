#!/usr/bin/python3
"""Times a Linux router's forwarding with no capture, with a replica on its port, and with FastNetMon there.

It needs root, and runs everything in a new network namespace that has no way out. A veth forwards on its sender's
core, so four senders act as four receive queues. The captures take turns, and get the other cores.
"""

import argparse
import json
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
import tomllib
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from pathlib import Path
from typing import Any

BUILD = Path(__file__).resolve().parents[2] / "build/release"
QUEUES = 4
EACH_WAY = f"numtxqueues {QUEUES} numrxqueues {QUEUES}"
PREFIX = "240.0.0.0/24"
CAPTURES = ("auto", "xdp", "ring", "fastnetmon")
NETWORK = f"""
link set lo up
link add out {EACH_WAY} type veth peer name in address 02:00:00:00:01:02 {EACH_WAY}
link add onward type veth peer name sink
link set out addrgenmode none up
link set in addrgenmode none up
link set onward addrgenmode none up
link set sink addrgenmode none up
address add 198.19.255.2/24 dev in
address add 198.18.0.1/24 dev onward
neighbour add 198.18.0.2 lladdr 02:00:00:00:02:02 dev onward
route add 240.0.0.0/5 via 198.18.0.2
"""
FASTNETMON = """
mirror_afpacket = on
mirror_af_packet_fanout_mode = cpu
interfaces = in
networks_list_path = {folder}/prefixes.txt
cli_stats_file_path = {folder}/stats
cli_stats_ipv6_file_path = {folder}/stats6
process_incoming_traffic = on
process_outgoing_traffic = off
enable_connection_tracking = off
monitor_local_ip_addresses = off
enable_ban = off
enable_api = off
prometheus = off
disable_usage_report = on
"""

# Gives the packets that a capture has counted, if it says.
Counted = Callable[[], int] | None


def port(name: str) -> Any:
    return json.loads(subprocess.check_output(["ip", "-j", "-s", "-d", "link", "show", name]))[0]


def wait_for(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 30
    while not condition():
        if time.monotonic() > deadline:
            sys.exit("error: a capture did not start")
        time.sleep(0.05)


@contextmanager
def running(*command: object) -> Iterator[None]:
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        try:
            yield
        finally:
            process.terminate()


@contextmanager
def replica(options: argparse.Namespace, way: str, folder: Path) -> Iterator[Counted]:
    program, tool = options.tallycast, options.tool
    file = folder / "cluster/cluster.toml"

    def succeeds(command: str) -> bool:
        return subprocess.run([program, command, "--cluster", file], capture_output=True).returncode == 0

    def counted() -> int:
        http = tomllib.loads(file.read_text())["replica"][0]["http"]
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{http}/metrics") as answer:
            return int(re.findall(r"traffic_matched_packets\S* (\d+)", answer.read().decode())[0])

    with running(program, "up", "--dir", file.parent, "--prefixes", folder / "prefixes.txt", "--replicas", 1):
        wait_for(lambda: succeeds("status"))
        # A release that has no such key can still be compared.
        choice = "" if way == "auto" else f'capture = "{way}"\n'
        file.write_text(f'{file.read_text()}\n[[input]]\ninterface = "in"\n{choice}')
        wait_for(lambda: succeeds("apply"))
        wait_for(lambda: subprocess.check_output([tool, "flood", "out", "0.001"]) and counted())
        time.sleep(0.2)
        if way == "xdp" and "xdp" not in port("in"):
            sys.exit("error: the replica has no XDP")
        yield counted


@contextmanager
def fastnetmon(folder: Path) -> Iterator[Counted]:
    (file := folder / "fastnetmon.conf").write_text(FASTNETMON.format(folder=folder))
    with running("fastnetmon", "--configuration_file", file, "--log_file", folder / "log", "--disable_pid_logic"):
        wait_for(lambda: len(Path("/proc/net/packet").read_text().splitlines()) > 1)
        time.sleep(1)
        yield None


def forwarded(options: argparse.Namespace, cores: list[int], capture: AbstractContextManager[Counted]) -> float:
    """Packets a second."""
    with capture as counted:
        before = port("sink")["stats64"]["rx"]["packets"]
        earlier = counted() if counted else 0
        flood = [options.tool, "flood", "out", str(options.seconds)]
        senders = [subprocess.Popen(["taskset", "-c", str(core), *flood], stdout=subprocess.PIPE) for core in cores]
        sent = sum(int(sender.communicate()[0]) for sender in senders)
        time.sleep(0.2)
        if counted and counted() - earlier != sent:
            print(f"{counted() - earlier} of {sent} packets were counted")
        return float((port("sink")["stats64"]["rx"]["packets"] - before) / options.seconds)


def compare(options: argparse.Namespace) -> None:
    subprocess.run(["ip", "-batch", "-"], input=NETWORK, text=True, check=True)
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[QUEUES:] or cores)
    rates: dict[str, list[float]] = {name: [] for name in ("none", *options.captures)}
    for _ in range(options.rounds):
        for name, own in rates.items():
            with tempfile.TemporaryDirectory() as temporary:
                (folder := Path(temporary)).joinpath("prefixes.txt").write_text(PREFIX + "\n")
                capture = {"none": nullcontext(), "fastnetmon": fastnetmon(folder)}.get(name)
                own.append(forwarded(options, cores[:QUEUES], capture or replica(options, name, folder)))
    for name, own in rates.items():
        lost = 100 * (1 - statistics.median(own) / statistics.median(rates["none"]))
        print(f"{name}: {lost:.1f}% lost; million a second:", *(f"{rate / 1e6:.2f}" for rate in own))
    subprocess.run("ip link set in address 02:00:00:00:01:03".split(), check=True)
    for way in options.readers:
        median, worst = map(float, subprocess.check_output([options.tool, "read", "out", "in", way]).split())
        print(f"reader of {way}: {median / 1e6:.1f} million a second, and {worst / 1e6:.1f} at worst")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tallycast", type=Path, default=BUILD / "tallycast")
    parser.add_argument("--tool", type=Path, default=BUILD / "capture_benchmark")
    parser.add_argument("--captures", nargs="*", choices=CAPTURES, default=CAPTURES)
    parser.add_argument("--readers", nargs="*", choices=("auto", "ring"), default=("auto", "ring"))
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=2)
    options = parser.parse_args()
    if os.readlink("/proc/self/ns/net") == os.environ.setdefault("COMPARE_HOME", os.readlink("/proc/self/ns/net")):
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
    compare(options)


if __name__ == "__main__":
    main()
