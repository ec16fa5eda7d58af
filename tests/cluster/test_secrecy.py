"""What someone who reads the datagrams of a cluster learns."""

import socket
import threading
from contextlib import contextmanager

import pytest
from harness import A, eventually
from test_inputs import own_network  # noqa: F401

UPDATE, ROLLUP, REPLY = 1, 7, 26
KIND_AT = 21
COUNT = 0x5A3C_9E17_B24D_C681


@contextmanager
def captured():
    """A list that fills with the payloads of all UDP datagrams on loopback."""
    payloads, done = [], threading.Event()
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM) as wire:
        wire.bind(("lo", 0x0800))
        wire.settimeout(0.1)

        def listen():
            while not done.is_set():
                try:
                    packet = wire.recv(1 << 16)
                except TimeoutError:
                    continue
                if packet[9] == socket.IPPROTO_UDP:
                    payloads.append(packet[28:])

        listener = threading.Thread(target=listen)
        listener.start()
        try:
            yield payloads
        finally:
            done.set()
            listener.join()


def holds_count(data):
    """Blocks and pages pack counts from any bit on."""
    return any((COUNT << shift).to_bytes(9, "little")[1:7] in data for shift in range(8))


@pytest.mark.parametrize("aggregators, kinds", [(0, {UPDATE}), (3, {UPDATE, ROLLUP, REPLY})])
def test_no_datagram_shows_a_count_that_the_logs_show(own_network, up, aggregators, kinds):  # noqa: F811
    cluster = up("--aggregators", str(aggregators), replicas=2)
    with captured() as payloads:
        cluster.replicas[0].save({A: (COUNT, 1)})
        cluster.await_totals({A: (COUNT, 1)})
        # It catches up from a snapshot or a whole rollup.
        cluster.replicas[1].restart()
        cluster.await_totals({A: (COUNT, 1)})
        eventually(lambda: kinds <= {payload[KIND_AT] for payload in list(payloads)})
    assert {payload[KIND_AT] for payload in payloads if holds_count(payload)} == set()
    cluster.stop()
    assert any(holds_count(file.read_bytes()) for name in ("log-*", "checkpoint") for file in cluster.dir.rglob(name))
