"""Inputs that `tallycast apply` changes while traffic comes."""

import signal
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import A, eventually, exporter_table, listener_table
from packets import ethernet, udp
from test_apply import Desk, revision
from test_inputs import link, own_network  # noqa: F401
from test_keys import problems

# The destination address, bytes and packets.
TEMPLATE = struct.pack("!10H", 2, 20, 256, 3, 12, 4, 1, 4, 2, 4)
RECORD = struct.pack("!2H4s2I", 256, 16, socket.inet_aton("192.0.2.7"), 100, 1)


def ipfix(sequence, body):
    return struct.pack("!2H3I", 10, 16 + len(body), int(time.time()), sequence, 1) + body


def frame():
    """With a right checksum, which a bridge may test."""
    packet = bytearray(udp("192.0.2.7", 1))
    struct.pack_into("!H", packet, 10, -sum(struct.unpack_from("!10H", packet)) % 0xFFFF)
    return ethernet(packet)


def test_a_listener_that_keeps_its_address_keeps_its_templates_and_every_record(up):
    cluster = up(replicas=2)
    desk, replica = Desk(cluster), cluster.replicas[0]
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as exporter, ThreadPoolExecutor() as pool:
        exporter.bind(("127.0.0.1", 0))
        port = exporter.getsockname()[1]
        exporter.connect(("127.0.0.2", port))
        text = desk.file.read_text() + listener_table(0, ("127.0.0.2", port), "ipfix")

        def change(more="", **keys):
            before = revision(replica)
            desk.file.write_text(
                text + exporter_table(**{"sends": "flows", "sampling": 1, "timeout_ms": 1000, **keys}) + more
            )
            desk.run("apply")
            eventually(lambda: revision(replica) > before)

        change()
        exporter.send(ipfix(0, TEMPLATE + RECORD))
        cluster.await_totals({A: (100, 1)})
        sent = 1
        for keys in (
            {"source": ["127.0.0.1", "127.0.0.9"], "timeout_ms": 5},
            {"more": listener_table(1, ("127.0.0.3", port), "ipfix")},
        ):
            command = pool.submit(change, **keys)
            while not command.done():
                exporter.send(ipfix(sent, RECORD))
                sent += 1
                cluster.await_totals({A: (100 * sent, sent)})
            command.result()
        change(sampling=10)
        exporter.send(ipfix(sent, RECORD))
        cluster.await_totals({A: (100 * (sent + 10), sent + 10)})
        change(source="127.0.0.9")
        exporter.send(ipfix(sent + 1, RECORD))
        eventually(lambda: "The router 127.0.0.1 is not declared" in problems(replica))
        assert "exporter 127.0.0.1" not in problems(replica)


@pytest.mark.usefixtures("own_network")
@pytest.mark.parametrize("next_interface", ["near", "top"])
def test_a_moved_interface_is_not_read_until_its_last_reader_has_let_go(up, next_interface):
    for words in ("add near type veth peer name far", "add top type bridge mcast_snooping 0", "set near master top"):
        link(words)
    for name in ("near", "far", "top"):
        link(f"set {name} addrgenmode none")
        link(f"set {name} up")
    cluster = up(replicas=2)
    desk, (new, old) = Desk(cluster), cluster.replicas
    text = desk.file.read_text()
    desk.append('[[input]]\nreplicas = [1]\ninterface = "near"')
    desk.run("apply")
    eventually(lambda: revision(old) == 1)
    old.pause()
    desk.file.write_text(f'{text}[[input]]\nreplicas = [0]\ninterface = "{next_interface}"')
    desk.run("apply")
    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as wire:
        wire.sendto(frame(), ("far", 0))
        eventually(lambda: "another replica on this host still reads near" in problems(new))
        old.send(signal.SIGCONT)
        eventually(lambda: "is not read" not in problems(new))
        wire.sendto(frame(), ("far", 0))
    cluster.await_totals({A: (2 * 68, 2)})


@pytest.mark.usefixtures("own_network")
def test_each_frame_of_a_moved_interface_counts_once(up):
    link("add near type veth peer name far")
    for name in ("near", "far"):
        link(f"set {name} addrgenmode none")
        link(f"set {name} up")
    cluster = up(replicas=2)
    desk = Desk(cluster)
    text, sent = desk.file.read_text(), 0

    def move_to(reader, late=None):
        number = revision(cluster.replicas[0]) + 1
        desk.file.write_text(f'{text}[[input]]\nreplicas = [{reader}]\ninterface = "near"')
        if late:
            late.pause()
        desk.run("apply")
        if late:
            late.send(signal.SIGCONT)
        eventually(lambda: all(revision(replica) == number for replica in cluster.replicas))
        eventually(lambda: "is not read" not in problems(cluster.replicas[reader]))

    move_to(1)
    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as wire, ThreadPoolExecutor() as pool:
        for move in ((0,), (1, cluster.replicas[1])):
            command = pool.submit(move_to, *move)
            while not command.done():
                wire.sendto(frame(), ("far", 0))
                sent += 1
                time.sleep(0.0005)
            command.result()
            cluster.await_totals({A: (68 * sent, sent)})
        cluster.replicas[0].stop()
        wire.sendto(frame(), ("far", 0))
    cluster.await_totals({A: (68 * (sent + 1), sent + 1)}, [cluster.replicas[1]])
