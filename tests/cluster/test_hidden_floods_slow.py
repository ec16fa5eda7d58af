"""An unban holds for its time, whatever hides its flood meanwhile, and no longer."""

import itertools
import signal
import socket
import struct
import subprocess
import threading
import time
from contextlib import contextmanager, suppress

import pytest
from harness import eventually, need, sflow_datagram
from packets import ethernet, udp
from test_actors import HOST, outputs  # noqa: F401
from test_evidence import Exporter
from test_inputs import link, own_network  # noqa: F401

UNBANNED = ["192.0.2.7 ban", "192.0.2.7 unban"]
HIDDEN_S = 7


@pytest.fixture
def out(outputs):  # noqa: F811
    return outputs


@pytest.fixture
def site(up, out):
    def start(*ingresses, actions=""):
        cluster = up(replicas=4, rules=out.rules(actions))
        exporters = [Exporter(cluster, replica) for replica in ingresses]
        for replica in cluster.replicas:
            replica.restart()
        return cluster, *exporters

    return start


def flooding(exporter, port=123):
    numbers = vars(exporter).setdefault("numbers", itertools.count(1))

    def numbered(packets):
        datagram = sflow_datagram([ethernet(packet) for packet in packets], 10)
        return datagram[:16] + struct.pack("!II", next(numbers), int(time.monotonic() * 1000) % 2**32) + datagram[24:]

    return exporter.running({lambda i: udp("192.0.2.7", port, source=i): 20_000}, 10, encode=numbered)


@contextmanager
def repeating(send):
    stop = threading.Event()

    def run():
        while not stop.wait(0.01):
            with suppress(OSError):
                send()

    thread = threading.Thread(target=run)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


def holds_through(cluster, out, hide, show, repeats=0, times=1):
    eventually(out.told)
    cluster.run("unban", HOST)
    eventually(lambda: out.told() == UNBANNED)
    for _ in range(times):
        hide()
        time.sleep(HIDDEN_S)
        show()
        eventually(lambda: cluster.replicas[1].get("/v1/alerts")["active"])
        time.sleep(4)
        assert out.told() in [UNBANNED + UNBANNED[1:] * more for more in range(repeats + 1)]


def test_an_unban_holds_through_a_restart_of_an_actor_that_is_the_ingress(site, out):
    cluster, exporter = site(0)
    with flooding(exporter):
        # If it dies before it has seen its unban script end, a stand-in runs that again, and so does its next run.
        holds_through(cluster, out, cluster.replicas[0].stop, cluster.replicas[0].start, repeats=2, times=3)


def test_an_unban_holds_while_its_ingress_fails_only_over_http(own_network, site, out):  # noqa: F811
    def firewall(command):
        subprocess.run([need("nft"), command], check=True)

    cluster, exporter = site(3)
    firewall("add table ip faults; add chain ip faults in { type filter hook input priority 0; }")
    block = f"add rule ip faults in tcp dport {cluster.replicas[3].url.rpartition(':')[2]} drop"
    with flooding(exporter):
        holds_through(cluster, out, lambda: firewall(block), lambda: firewall("flush chain ip faults in"))


def test_an_unban_holds_through_lost_sflow(site, out):
    cluster, exporter = site(3)
    with flooding(exporter):
        holds_through(cluster, out, lambda: setattr(exporter, "send", len), lambda: delattr(exporter, "send"))


def test_an_unban_holds_through_a_restart_of_an_ingress_whose_sflow_is_lost(site, out):
    def hide():
        exporter.send = len
        time.sleep(4)
        cluster.replicas[3].restart()

    cluster, exporter = site(3)
    with flooding(exporter):
        holds_through(cluster, out, hide, lambda: delattr(exporter, "send"))


def test_an_unban_holds_while_two_routers_lose_their_sflow_and_return_in_turn(site, out):
    def hide():
        first.send = len
        time.sleep(5)
        second.send = len

    def show():
        del first.send
        time.sleep(1)
        del second.send

    cluster, first, second = site(2, 3)
    with flooding(first), flooding(second):
        holds_through(cluster, out, hide, show)


@pytest.mark.parametrize("stalls", [True, False])
def test_a_busy_neighbour_and_its_ingress_do_not_prolong_an_exemption(site, out, stalls):
    cluster, bystander, carrier = site(2, 3)
    with bystander.running({lambda i: udp(f"192.0.2.{100 + i % 100}", 53, source=i): 3000}, 10):
        cluster.run("ban", HOST)
        eventually(out.told)
        cluster.run("unban", HOST, "--for", 2)
        if stalls:
            cluster.replicas[2].pause()
            time.sleep(1.5)
            cluster.replicas[2].send(signal.SIGCONT)
        time.sleep(2.5)
        began = time.monotonic()
        with flooding(carrier):
            eventually(lambda: out.told() == [*UNBANNED, "192.0.2.7 ban"])
            assert time.monotonic() - began < 10


@pytest.mark.parametrize("change", ['pps = 2000\nallow = ["192.0.2.0/24"]', "pps = 900000"], ids=["allow", "limit"])
def test_an_unban_holds_through_rules_that_let_its_flood_pass(site, out, tmp_path, change):
    def reload(line):
        (tmp_path / "rules.toml").write_text(out.rules("").replace("pps = 2000", line))
        cluster.run("reload")

    cluster, exporter = site(3)
    with flooding(exporter):
        holds_through(cluster, out, lambda: reload(change), lambda: reload("pps = 2000"))


def test_an_unban_holds_through_a_pause_of_the_replica_that_takes_the_counts(up, out):
    cluster = up(replicas=4, prefixes=[HOST], rules=out.rules(""))
    ingress = cluster.replicas[3]
    with repeating(lambda: ingress.publish({HOST: (100_000, 1000)})):
        holds_through(cluster, out, ingress.pause, lambda: ingress.send(signal.SIGCONT))


@pytest.mark.parametrize("end", ["near", "far"])
def test_an_unban_holds_while_the_mirror_is_down(own_network, up, out, end):  # noqa: F811
    link("add near type veth peer name far")
    for name in ("near", "far"):
        link(f"set {name} addrgenmode none")
        link(f"set {name} up")
    cluster = up(rules=out.rules(""))
    cluster.add_input('interface = "near"')
    frame = ethernet(udp("192.0.2.7", 123))
    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as wire:
        with repeating(lambda: [wire.sendto(frame, ("far", 0)) for _ in range(150)]):
            holds_through(cluster, out, lambda: link(f"set {end} down"), lambda: link(f"set {end} up"))


@pytest.mark.parametrize("dies", [True, False])
def test_a_flood_that_moves_or_returns_is_banned_once_the_exemption_is_over(site, out, dies):
    cluster, other, first = site(2, 3)
    with flooding(first):
        eventually(out.told)
        end = time.monotonic() + HIDDEN_S
        cluster.run("unban", HOST, "--for", HIDDEN_S)
        if dies:
            cluster.replicas[3].stop()
    time.sleep(3)
    with flooding(other if dies else first, port=53):
        eventually(lambda: out.told() == [*UNBANNED, "192.0.2.7 ban"])
        assert 0 < time.monotonic() - end < 10


def test_an_unban_holds_when_its_address_gets_a_prefix_of_its_own(site, out):
    cluster, exporter = site(3, actions="actors = [0]")
    with flooding(exporter):
        eventually(out.told)
        cluster.run("unban", HOST)
        time.sleep(3)
        cluster.run("prefixes", "add", "192.0.2.0/28")
        cluster.run("reload")
        eventually(lambda: "192.0.2.0/28" in cluster.run("attacks").stdout)
        time.sleep(3)
        assert out.told() == UNBANNED


def test_an_unban_holds_when_a_dead_actor_is_replaced_by_another_replica(site, out, tmp_path):
    cluster, exporter = site(3, actions="actors = [0]")
    with flooding(exporter):
        eventually(out.told)
        cluster.run("unban", HOST)
        time.sleep(HIDDEN_S)
        cluster.replicas[0].stop()
        (tmp_path / "rules.toml").write_text(out.rules("actors = [3]"))
        cluster.run("reload", "--actor-is-down", 0, status=1)
        eventually(lambda: "192.0.2.7" in cluster.run("attacks").stdout)
        time.sleep(3)
        assert out.told() == UNBANNED
