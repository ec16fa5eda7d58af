"""Times many floods on hosts from their proofs to real GoBGP: measure_routes.py [REPLICAS [VICTIMS [SPREAD_MS]]]

A flood is proved once its host has had a second's worth of its limit, which the capture dates exactly. The floods begin
within SPREAD_MS, and each enters by ten replicas. Run it under own_network.sh.
"""

import json
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import ExitStack
from pathlib import Path

from bgp import Exabgp, Router
from harness import eventually, launch
from packets import udp, write_pcap

LIMIT_PPS, FLOOD_PPS, FLOOD_S, INGRESSES = 100, 400, 1.5, 10


def now():
    return time.clock_gettime(time.CLOCK_MONOTONIC_RAW)


def note_routes(monitor, times):
    for line in monitor.stdout:
        for path in json.loads(line):
            times.setdefault(path["nlri"]["prefix"].removesuffix("/32"), now())


def measure(folder, stack, replicas, victims, spread_ms):
    router = Router(folder / "gobgp")
    exabgp = Exabgp(folder / "exabgp", router)
    for program in (router, exabgp):
        program.start()
        stack.callback(program.kill)
    starts = {f"10.{n >> 4}.{n % 16 * 16}.7": n * spread_ms // victims // 10 / 100 for n in range(victims)}
    rules = f"version = 1\n[detect]\nhost_pps = {LIMIT_PPS}\n[actions]\nactors = [0]\n"
    rules += f'[actions.exabgp]\npipe = "{exabgp.pipe}"\nmax_announcements = 1000\n'
    prefixes = [f"{host.removesuffix('.7')}.0/20" for host in starts]
    cluster = launch(folder, "--aggregators", 3, replicas=replicas, prefixes=prefixes, rules=rules)
    cluster.stop()
    # Each set of ingresses splits the packets of its part of the victims.
    sets = replicas // INGRESSES
    with open(cluster.file, "a") as file:
        for nth in range(sets):
            packets = []
            for host, start in list(starts.items())[nth::sets]:
                # Packets come every 10 ms, or waking for them would take all the cores that the replicas share.
                for i in range(round(FLOOD_PPS * FLOOD_S)):
                    packets.append((start + i * 100 // FLOOD_PPS / 100, udp(host, 123, source=i)))
            capture = write_pcap(folder / f"{nth}.pcap", [(0, udp("192.0.2.1", 1)), *packets])
            file.write(f"\n[[input]]\nreplicas = {list(range(nth, replicas, sets))}\n")
            file.write(f'pcap = "{capture}"\nstart_file = "{folder}/start-{nth}"\n')
    # `up` would start the captures one after another.
    stack.callback(cluster.stop)
    for node in cluster.nodes:
        node.start()
    for node in cluster.nodes:
        eventually(node.ready)
    eventually(cluster.replicas[0].metric, "actions_exabgp_up")
    ask = ["gobgp", "-u", "127.0.0.1", "-p", str(router.api), "-j", "monitor", "global", "rib"]
    monitor = stack.enter_context(subprocess.Popen(ask, stdout=subprocess.PIPE))
    stack.callback(monitor.kill)
    times = {}
    threading.Thread(target=note_routes, args=(monitor, times), daemon=True).start()
    zero = now() + 3
    for nth in range(sets):
        (folder / "start").write_text(f"{round(zero * 1e9)}\n")
        (folder / "start").rename(folder / f"start-{nth}")
    proved, banned = zero + LIMIT_PPS / FLOOD_PPS, None
    time.sleep(proved + spread_ms / 1000 - now())
    while not (banned and len(times) == victims) and now() < zero + 10:
        if not banned and cluster.replicas[0].metric("action_bans") == victims:
            banned = now()
        time.sleep(0.01)
    assert set(times) == set(starts), f"{len(times)} routes for {victims} victims"
    delays = [1000 * (times[host] - proved - start) for host, start in starts.items()]
    last = 1000 * (banned - proved) - spread_ms
    print(f"{victims} victims, {replicas} replicas: all banned {last:.0f} ms after the last proof.", end=" ")
    print(f"In GoBGP: least {min(delays):.0f} ms, median {statistics.median(delays):.0f} ms, most {max(delays):.0f} ms")
    time.sleep(3)
    attacks = cluster.replicas[0].get(f"/v1/attacks?count={2 * victims}")["attacks"]
    print(f"3 s later, {sum(1 for attack in attacks if attack['kinds'])} of {len(attacks)} attacks have their kind.")


if __name__ == "__main__":
    sizes = [*map(int, sys.argv[1:]), *(400, 1000, 0)[len(sys.argv) - 1 :]]
    with tempfile.TemporaryDirectory() as name, ExitStack() as cleanup:
        measure(Path(name), cleanup, *sizes)
