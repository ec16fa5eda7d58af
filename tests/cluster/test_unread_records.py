"""Flow records that still wait for their template when their owner stops reading."""

import signal
import socket
import struct
import threading
import time

from harness import eventually, exporter_table
from test_owners import Site, sender, site  # noqa: F401
from test_sflow import HOST, NET


def template(id: int) -> bytes:
    return struct.pack("!10H", 2, 20, id, 3, 12, 4, 1, 4, 2, 4)


def record(id: int, packets: int) -> bytes:
    return struct.pack("!2H4s2I", id, 16, socket.inet_aton(HOST), 100 * packets, packets)


class Flows:
    """Each datagram has one packet under a template that all have, and 1,000 under one that the owner has missed."""

    def __init__(self, site: Site, out: socket.socket, **keys: object) -> None:  # noqa: F811
        self.site, self.out, self.sent = site, out, 0
        self.declare(**keys)
        self.post(template(256), 1, 2)

    def declare(self, **keys: object) -> None:
        self.site.apply(exporter_table(1, sends="flows", sampling=1, timeout_ms=1000, **keys), kind="ipfix")

    def post(self, sets: bytes, *ids: int) -> None:
        head = struct.pack("!2H3I", 10, 16 + len(sets), int(time.time()), 2 * self.sent, 0)
        for collector in self.site.to(*ids):
            self.out.sendto(head + sets, collector)

    def send(self, count: int, *ids: int) -> None:
        for _ in range(count):
            self.post(record(256, 1) + record(257, 1000), *ids)
            self.sent += 1
            time.sleep(0.02)

    def stop_owner(self) -> None:
        stop = threading.Thread(target=self.site.replicas[1].stop, args=[signal.SIGTERM])
        stop.start()
        while stop.is_alive():
            self.send(1, 1, 2)

    def await_total(self, lacking: int = 0) -> None:
        packets = self.sent + 1000 * (self.sent - lacking)
        self.site.cluster.await_totals({NET: (100 * packets, packets)}, self.site.replicas[:1])


def test_a_standby_counts_those_that_it_has_had_and_reports_the_rest(site: Site) -> None:  # noqa: F811
    with sender() as out:
        flows = Flows(site, out, standby=2)
        flows.post(template(257), 2)
        flows.send(7, 1)
        flows.send(30, 1, 2)
        flows.stop_owner()
    flows.await_total(lacking=7)
    eventually(lambda: "Up to 7 sets of flow records" in site.problems(2))
    eventually(lambda: site.replicas[2].metric("ipfix_without_template") == 7)


def test_a_standby_that_lacks_the_template_too_counts_them_when_it_comes(site: Site) -> None:  # noqa: F811
    with sender() as out:
        flows = Flows(site, out, standby=2)
        flows.send(30, 1, 2)
        flows.stop_owner()
        flows.send(100, 2)
        flows.post(template(257), 2)
    flows.await_total()


def test_after_a_move_the_new_owner_counts_those_that_it_has_had_and_reports_the_rest(site: Site) -> None:  # noqa: F811
    with sender() as out:
        flows = Flows(site, out)
        flows.post(template(257), 2)
        flows.send(7, 1)
        flows.send(30, 1, 2)
        site.apply(exporter_table(2, sends="flows", sampling=1, timeout_ms=1000), kind="ipfix")
        eventually(lambda: flows.send(1, 1, 2) or site.replicas[2].metric("traffic_matched"))
    flows.await_total(lacking=7)
    eventually(lambda: site.replicas[2].metric("ipfix_without_template") == 7)


def test_the_old_owner_counts_that_rest_if_the_router_had_only_paused(site: Site) -> None:  # noqa: F811
    with sender() as out:
        flows = Flows(site, out)
        flows.send(7, 1)
        flows.send(30, 1, 2)
        site.apply(exporter_table(2, sends="flows", sampling=1, timeout_ms=1000), kind="ipfix")
        eventually(lambda: flows.send(1, 1, 2) or site.replicas[2].metric("traffic_matched"))
        eventually(lambda: site.replicas[2].metric("ipfix_without_template") == 7)
        flows.post(template(257), 1, 2)
    flows.await_total()


def test_with_no_standby_the_next_life_reports_them(site: Site) -> None:  # noqa: F811
    with sender() as out:
        flows = Flows(site, out)
        flows.send(12, 1)
    site.replicas[1].stop(signal.SIGTERM)
    site.replicas[1].start()
    eventually(lambda: "Up to 12 sets of flow records" in site.problems(1))
    flows.await_total(lacking=12)


def test_they_outlast_a_change_of_their_routers_name(site: Site) -> None:  # noqa: F811
    with sender() as out:
        flows = Flows(site, out)
        flows.send(12, 1)
        flows.declare(name="edge")
        flows.send(3, 1)
        flows.post(template(257), 1)
    flows.await_total()
