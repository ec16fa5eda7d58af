"""A replica that starts with an old copy of the prefixes saves no traffic under another prefix."""

import shutil
import signal
from contextlib import contextmanager
from ipaddress import IPv4Address

from harness import B, eventually
from packets import ethernet, udp
from test_inputs import own_network  # noqa: F401
from test_keys import paused, problems
from test_paths import wire  # noqa: F401

OUTER, INNER = "10.0.0.0/8", "10.255.0.0/24"
MOST_ADDRESSES = 131_072


@contextmanager
def starting_afresh(cluster, wire, witnesses):  # noqa: F811
    """Yields a function that sends a packet to each of some addresses, and waits until the replica has read them."""
    replica, frame = cluster.replicas[0], bytearray(ethernet(udp("203.0.113.1", 1)))
    cluster.add_input('interface = "near"')
    cluster.run("prefixes", "add", INNER)
    replica.stop(signal.SIGTERM)
    shutil.rmtree(replica.data_dir)

    def send(first, count):
        before = replica.metric("traffic_matched")
        for address in range(count):
            wire.send(frame[:30] + (IPv4Address(first) + address).packed + frame[34:])
        eventually(lambda: replica.metric("traffic_matched") == before + count)

    with paused(witnesses):
        replica.start()
        eventually(lambda: wire.send(frame) and replica.metric("traffic_unmatched"))
        yield send


def test_the_shard_around_an_added_prefix_waits_for_the_one_that_has_it(wire, up):  # noqa: F811
    cluster = up("--shards", 2, "--spare-keys", 2, replicas=1, prefixes=[OUTER, B])
    with starting_afresh(cluster, wire, cluster.witnesses[3:]) as send:
        eventually(lambda: "lacks prefixes that were added in shard 1" in problems(cluster.replicas[0]))
        send("10.255.0.1", 7)
        send("10.0.0.1", 2)
    cluster.await_totals({OUTER: (2 * 68, 2), INNER: (7 * 68, 7)})
    assert cluster.replicas[0].metric("traffic_unplaced_packets") == 0


def test_past_the_bound_only_what_cannot_be_placed_is_dropped_and_that_is_reported(wire, up):  # noqa: F811
    cluster = up("--spare-keys", 2, replicas=1, prefixes=[OUTER, B])
    with starting_afresh(cluster, wire, cluster.witnesses) as send:
        send("10.255.0.1", 7)
        # One address has shown that the replica reads.
        send("10.0.0.0", MOST_ADDRESSES - 8)
        send("10.255.0.100", 30)
        send("198.51.100.1", 5)
    cluster.await_totals({OUTER: ((MOST_ADDRESSES - 8) * 68, MOST_ADDRESSES - 8), INNER: (7 * 68, 7), B: (5 * 68, 5)})
    eventually(lambda: "The totals lack up to 30 packets" in problems(cluster.replicas[0]))
    assert cluster.replicas[0].metric("traffic_unplaced_packets") == 30
