"""Inputs that fail, lie, or come inside a tunnel."""

import ctypes
import os
import socket
import struct
import subprocess
import time

import pytest
from harness import BLIND, A, eventually, need, sflow_datagram
from packets import ethernet, ip_packet, stream, udp, write_pcap


def await_cause(cluster, cause, words):
    eventually(lambda: f'cause="{cause}"}} 1' in cluster.replicas[0].get("/metrics"))
    eventually(lambda: words in cluster.run("status").stdout)


def link(words):
    subprocess.run([need("ip"), "link", *words.split()], check=True)


@pytest.fixture
def own_network():
    """Moves this thread, and what it starts, into a new network namespace."""
    libc, new_network = ctypes.CDLL(None), 0x40000000
    home = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
    if libc.unshare(new_network) != 0:
        pytest.skip("needs the privilege to make a network namespace")
    link("set lo up")
    yield
    assert libc.setns(home, new_network) == 0
    os.close(home)


def test_an_interface_says_how_it_fails_and_is_read_again_when_it_returns(own_network, up):
    def make_pair():
        link("add near type veth peer name far")
        for name in ("near", "far"):
            link(f"set {name} addrgenmode none")
            link(f"set {name} up")

    def send(packet):
        with socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as wire:
            wire.sendto(ethernet(packet), ("far", 0))

    make_pair()
    cluster = up(replicas=1)
    cluster.add_input('interface = "near"')
    await_cause(cluster, "input_silent", "near is up but receives nothing")
    link("set far down")
    await_cause(cluster, "input_no_carrier", "near has no carrier")
    link("set near down")
    await_cause(cluster, "input_down", "near is down")
    link("delete near")
    make_pair()
    eventually(lambda: send(udp("192.0.2.7", 1)) or cluster.replicas[0].totals([A])[A][1])
    eventually(lambda: send(udp("192.0.2.7", 1)) or "Nothing is wrong" in cluster.run("status").stdout)


def test_a_bridge_and_its_port_are_never_both_counted(own_network, up):
    for words in ("add near type veth peer name far", "add top type bridge", "set near up", "set far up", "set top up"):
        link(words)
    cluster = up(replicas=1)
    cluster.add_input('interface = "near"\n[[input]]\ninterface = "top"')
    replica = cluster.replicas[0]
    link("set near master top")
    await_cause(cluster, "input_twice", "top receives the packets of near")
    link("set near nomaster")
    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as wire:
        eventually(lambda: wire.sendto(ethernet(udp("192.0.2.7", 1)), ("far", 0)) and replica.totals([A])[A][1])
    replica.stop()
    link("set near master top")
    replica.start()
    eventually(lambda: "top receives the packets of near" in replica.log.read_text() and replica.gone())


def test_an_exporter_that_repeats_skips_and_stops(up):
    cluster = up(replicas=1)
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as exporter:
        exporter.bind(("127.0.0.1", 0))
        collector = ("127.0.0.2", exporter.getsockname()[1])
        cluster.add_router(collector, timeout_ms=0)
        await_cause(cluster, "sflow_silent", "127.0.0.1 has sent nothing here")
        datagram = bytearray(sflow_datagram([ethernet(udp("192.0.2.7", 1))], 10))
        for sequence in (1, 2, 2, 9):
            struct.pack_into("!I", datagram, 16, sequence)
            exporter.sendto(datagram, collector)
    await_cause(cluster, "sflow_missed", "127.0.0.1 skips sequence numbers")
    await_cause(cluster, "sflow_silent", "127.0.0.1 has stopped sending")
    cluster.await_totals({A: (30 * 68, 30)})


def test_headers_that_claim_more_than_their_frames_raise_no_alert(up, tmp_path):
    liar = bytearray(udp("192.0.2.7", 1)[:50])
    struct.pack_into("!H", liar, 2, 65_535)
    capture = write_pcap(tmp_path / "in.pcap", stream(lambda _: liar, 4000, 0, 0.05))
    cluster = up("--pcap", capture, "--threshold-mbps", 10)
    cluster.await_totals({A: (200 * 50, 200)})
    assert cluster.replicas[0].alerts() == []


def test_a_mirror_inside_erspan_is_named_and_then_counted(up, tmp_path):
    erspan = bytes.fromhex("100088be000000011000000000000000")
    packets = stream(lambda i: ip_packet("203.0.113.1", 47, erspan + ethernet(udp("192.0.2.7", 123))), 500, 0, 60)
    cluster = up("--pcap", write_pcap(tmp_path / "in.pcap", packets), replicas=1)
    await_cause(cluster, "input_tunnelled", 'arrives inside ERSPAN. Set inside = "erspan"')
    replica = cluster.replicas[0]
    cluster.file.write_text(cluster.file.read_text().replace("[[input]]", '[[input]]\ninside = "erspan"'))
    replica.restart()
    size, count = eventually(lambda: replica.totals([A])[A][1] > 100 and replica.totals([A])[A])
    assert size == 68 * count and "ERSPAN" not in cluster.run("status").stdout
    eventually(lambda: "mirror_from and mirror_to" in cluster.run("status").stdout)
    ends = '[[input]]\nmirror_from = ["0.0.0.0/0"]\nmirror_to = ["203.0.113.1"]'
    cluster.file.write_text(cluster.file.read_text().replace("[[input]]", ends))
    replica.restart()
    eventually(lambda: replica.totals([A])[A][1] > count + 500)
    assert "mirror_to" not in cluster.run("status").stdout


def test_floods_that_look_like_the_tunnel_are_counted_as_usual(up, tmp_path):
    fragment = udp("192.0.2.7", 1, fragment=185)
    to_the_port = ip_packet("192.0.2.7", 17, struct.pack("!4H40x", 9, 4789, 48, 0))
    capture = write_pcap(tmp_path / "in.pcap", stream(lambda i: (fragment, to_the_port)[i % 2], 1000, 0, 0.2))
    cluster = up(replicas=1)
    cluster.add_input(f'pcap = "{capture}"\nstart_file = "{tmp_path}/start"\ninside = "vxlan"')
    (tmp_path / "start.new").write_text("0")
    (tmp_path / "start.new").rename(tmp_path / "start")
    cluster.await_totals({A: (200 * 68, 200)})


@pytest.mark.parametrize(
    "frame, state, cause",
    [
        (ethernet(b"\x40" + bytes(60)), "blind", "sflow_unreadable"),
        (ethernet(udp("192.0.2.7", 1)), "weakened", "sparse_samples"),
    ],
    ids=["unreadable", "rare"],
)
def test_detection_is_never_called_full_on_samples_that_cannot_show_a_flood(up, frame, state, cause):
    cluster = up("--threshold-pps", 1_000_000, replicas=1)

    def detection():
        return cluster.replicas[0].get("/v1/status")["detection"]

    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as exporter:
        exporter.bind(("127.0.0.1", 0))
        collector = ("127.0.0.2", exporter.getsockname()[1])
        cluster.add_router(collector, timeout_ms=0)

        def said_for_a_second():
            exporter.sendto(sflow_datagram([frame], 16_384), collector)
            seen = [time.sleep(0.1) or detection() for _ in range(10)]
            return all(now["state"] == state and cause in now["causes"] for now in seen)

        eventually(said_for_a_second)
        if state == "blind":
            eventually(lambda: cluster.run("status", status=BLIND))


def test_captures_for_different_replicas_may_share_a_start_file(up, tmp_path):
    capture = write_pcap(tmp_path / "in.pcap", stream(lambda _: udp("192.0.2.7", 1), 1000, 0, 0.2))
    cluster = up(replicas=2)
    source = f'pcap = "{capture}"\nstart_file = "{tmp_path}/start"'
    cluster.add_input(f"{source}\n[[input]]\nreplicas = [1]\n{source}")
    cluster.replicas[1].restart()
    eventually(cluster.replicas[1].fresh)
    (tmp_path / "start.new").write_text("0")
    (tmp_path / "start.new").rename(tmp_path / "start")
    cluster.await_totals({A: (400 * 68, 400)})
