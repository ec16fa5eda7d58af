"""Cuts the network between three hosts in several ways while every replica publishes, and checks the totals.

With the argument `sums`, each host also has an aggregator.
"""

import subprocess
import sys

from load import BITS, PREFIXES, Api, Load, write_prefixes
from network import make_hosts, wait_for

SUMS = sys.argv[2:] == ["sums"]
ROLES = ("witness", "aggregator", "replica") if SUMS else ("witness", "replica")
NODES = [("switch", 0), ("switch", 1)] + [(role, i) for role in ROLES for i in range(3)]
EVERY = [0, 1, 2]

# Node number n of each role is on host n. Each row: for each host, those it cannot hear; then the replicas that must
# go on saving, and those that must find themselves stale.
PARTITIONS = {
    "the first switch's host is cut off": ({0: [1, 2], 1: [0], 2: [0]}, [1, 2], [0]),
    "the second switch's host is cut off": ({1: [0, 2], 0: [1], 2: [1]}, [0, 2], [1]),
    "the host with no switch hears nothing": ({2: [0, 1]}, [0, 1], [2]),
    "nobody hears the first host": ({1: [0], 2: [0]}, [1, 2], []),
    "the switches' hosts reach only the third": ({0: [1], 1: [0]}, EVERY, []),
    "every host is alone": ({0: [1, 2], 1: [0, 2], 2: [0, 1]}, [], EVERY),
}


def start_cluster(program, hosts):
    write_prefixes("prefixes.txt")
    addresses = ",".join(host.address for host in hosts)
    subprocess.run(
        [
            program,
            "init",
            "--dir=cluster",
            "--prefixes=prefixes.txt",
            f"--hosts={addresses}",
            "--data-dir=data",
            f"--aggregators={3 if SUMS else 0}",
        ],
        check=True,
    )
    return [
        subprocess.Popen([*hosts[i].enter, program, role, "--cluster=cluster/cluster.toml", f"--id={i}"])
        for role, i in NODES
    ]


def check_not_falsely_fresh(api, replica, saved):
    answer = api.read(replica, [PREFIXES[saved // BITS]])
    # A replica that takes sums refuses a read rather than answer with less than it has given before.
    if SUMS and answer is None:
        return
    assert not answer["fresh"] or answer["totals"][0]["bytes"] >> saved % BITS & 1, f"fresh, but lacks publish {saved}"


def go_through(partition, hosts, api, load):
    unheard, saving, stale = partition
    for number, host in enumerate(hosts):
        host.hear_no_udp_from(hosts[other] for other in unheard.get(number, []))
    load.wait_for_saves(saving)
    latest = [load.saved_by[replica][-1] for replica in saving]
    # Fifty more saves take at least 25 ticks, so those are now well past the freshness bound.
    load.wait_for_saves(saving)
    for saved in latest:
        for replica in EVERY:
            check_not_falsely_fresh(api, replica, saved)
    wait_for(
        lambda: all(api.fresh(replica) in ((False, None) if SUMS else (False,)) for replica in stale), "stale answers"
    )
    # Stay until their windows are full, so that healing meets a backlog.
    wait_for(lambda: all(load.last_status[replica] == 503 for replica in stale), "publishes to be refused")


def main(program):
    hosts = make_hosts("abc")
    nodes = start_cluster(program, hosts)
    subprocess.run([program, "found", "--cluster=cluster/cluster.toml"], check=True)
    api = Api("cluster")
    load = Load(api, len(hosts))
    load.wait_for_saves(EVERY)
    for name, partition in PARTITIONS.items():
        print(f"Now {name}.", flush=True)
        go_through(partition, hosts, api, load)
        go_through(({}, EVERY, []), hosts, api, load)
    load.stop_and_check()

    for node in reversed(nodes):
        node.terminate()
        assert node.wait() == 0, node.args


if __name__ == "__main__":
    main(sys.argv[1])
