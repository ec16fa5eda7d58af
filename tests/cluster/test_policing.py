"""Policing on real interfaces. It asserts no speed and no share: bench/police/measure.py measures those."""

import json
import signal
import socket
from contextlib import ExitStack

import pytest
from harness import A, eventually
from packets import ethernet, udp
from test_inputs import link, own_network

__all__ = ["own_network"]

VICTIM, NEIGHBOUR, ALLOWED = "192.0.2.7", "192.0.2.8", "192.0.2.9"
BURST = 200
RULES = f"""version = 1
[detect]
allow = ["{ALLOWED}"]
[[group]]
name = "acme"
prefixes = ["{A}"]
host_pps = 1000
window_ms = 200
response = "police"
"""


@pytest.fixture
def passes(own_network):
    """Sends packets into a port, and gives how many of them get past its program."""
    with ExitStack() as stack:
        ends = []
        for port in range(2):
            link(f"add in{port} type veth peer name out{port}")
            for name in (f"in{port}", f"out{port}"):
                link(f"set {name} addrgenmode none up")
            wire, behind = (stack.enter_context(socket.socket(socket.AF_PACKET, socket.SOCK_RAW)) for _ in range(2))
            wire.bind((f"out{port}", 0))
            behind.bind((f"in{port}", 0x0800))
            behind.settimeout(60)
            ends.append((wire, behind))

        def send(port, address, count):
            wire, behind = ends[port]
            # Nothing tracks the last one, so it comes whatever is dropped.
            last, passed = ethernet(udp("203.0.113.1", 1)), 0
            for at in range(0, count, 50):
                for frame in [ethernet(udp(address, 1))] * min(count - at, 50) + [last]:
                    wire.send(frame)
                while behind.recv(200) != last:
                    passed += 1
            return passed

        yield send


@pytest.fixture
def cluster(passes, up):
    """Each of its two replicas takes one of the ports at the first `apply`."""
    cluster = up(replicas=2)
    inputs = "".join(f'\n[[input]]\nreplicas = [{port}]\ninterface = "in{port}"\n' for port in range(2))
    cluster.file.write_text(cluster.file.read_text() + inputs)
    return cluster


def test_a_flood_is_policed_at_every_ingress_and_nothing_else_is(passes, cluster):
    sent = dropped = 0

    def apply(more=""):
        (cluster.dir / "rules.toml").write_text(RULES + more)
        cluster.run("apply")

    def flood(port, count=BURST):
        nonlocal sent, dropped
        lost = count - passes(port, VICTIM, count)
        assert passes(port, NEIGHBOUR, 1) == 1 and passes(port, ALLOWED, count) == count
        sent, dropped = sent + 2 * count + 1, dropped + lost
        return lost

    apply("dry_run = true")
    eventually(lambda: flood(0) == 0 and cluster.replicas[0].metric("police_dry_run_packets"))
    assert dropped == 0

    apply()
    eventually(lambda: flood(0) and flood(1, 1))
    eventually(lambda: flood(0) and f"{VICTIM}/32  acme, host" in cluster.run("status").stdout)
    eventually(lambda: cluster.replicas[1].get("/v1/cluster")["policing"]["dropped"]["packets"] == dropped)
    eventually(lambda: cluster.replicas[1].totals([A])[A][1] == sent)

    eventually(flood, 1)
    cluster.replicas[1].pause()
    eventually(lambda: flood(0) and not flood(1))
    cluster.replicas[1].send(signal.SIGCONT)

    cluster.run("unban", VICTIM)
    eventually(lambda: not flood(0) and "is not policed, because" in str(cluster.replicas[0].get("/v1/status")))


ONE_ACTOR = '[actions]\nactors = [1]\njson_lines = "actions.jsonl"\n'


def is_spared(passes, cluster):
    """Whether the first ingress knows the victim to be exempt, and passes its flood while it polices another."""
    is_whole = passes(0, VICTIM, BURST) == BURST
    return (
        passes(0, NEIGHBOUR, BURST) < BURST and is_whole and "is exempt" in str(cluster.replicas[0].get("/v1/status"))
    )


def test_policing_begins_and_an_unban_ends_it_with_no_witness(passes, cluster):
    rules = cluster.dir / "rules.toml"
    rules.write_text(RULES.replace('response = "police"', "") + ONE_ACTOR)
    cluster.run("apply")
    eventually(lambda: cluster.replicas[1].get("/v1/bans")["fresh"])
    for witness in cluster.witnesses:
        witness.stop()
    rules.write_text(RULES + ONE_ACTOR)
    cluster.run("apply", "--without-witnesses")
    eventually(lambda: passes(0, VICTIM, BURST) < BURST)

    cluster.replicas[1].call("/v1/unban", json.dumps({"prefix": VICTIM}))
    eventually(is_spared, passes, cluster)


def test_an_ingress_keeps_its_exemptions_through_a_restore(passes, cluster, tmp_path):
    (cluster.dir / "rules.toml").write_text(RULES + ONE_ACTOR)
    cluster.run("apply")
    ingress, actor = cluster.replicas
    cluster.run("backup", tmp_path / "backup")
    eventually(cluster.run, "unban", VICTIM, "--for", "1h")
    eventually(is_spared, passes, cluster)
    actor.stop()
    before = ingress.get("/v1/status")["history"]["generation"]
    cluster.run("restore", tmp_path / "backup")
    eventually(lambda: ingress.get("/v1/status").get("history", {}).get("generation", 0) > before)
    eventually(is_spared, passes, cluster)
