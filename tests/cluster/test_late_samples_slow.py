"""A flood whose packets come only after its alert has ended."""

import socket
import socketserver
import threading
import time
from contextlib import ExitStack, suppress

from harness import eventually
from test_evidence import VICTIM, exporting, log, misdirect, problems, to  # noqa: F401


def pour(source, sink):
    with suppress(OSError):
        while data := source.recv(65536):
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)


class Forward(socketserver.BaseRequestHandler):
    def handle(self):
        with suppress(OSError), socket.create_connection(("127.0.0.1", self.server.server_address[1])) as actor:
            threading.Thread(target=pour, args=(self.request, actor), daemon=True).start()
            pour(actor, self.request)


def test_a_flood_has_its_victim_though_its_samples_come_late(exporting, log):  # noqa: F811
    # The long hold keeps a stall from splitting the alert.
    cluster, exporter = exporting(log.rules("pps = 1000\nhold_ms = 3000"))
    actor = cluster.replicas[0]
    ports = misdirect(cluster, cluster.replicas[3], cluster.replicas[:3])
    for replica in cluster.replicas:
        eventually(replica.ready)
    began = time.monotonic()
    with exporter.running({to(VICTIM): 20_000}, 16):
        eventually(lambda: "no samples come from replica 3" in problems(actor))
    lasted = time.monotonic() - began
    eventually(lambda: not actor.metric("alerts_active"))
    # This is how late the packets are.
    time.sleep(1)
    assert log.named() == []
    with ExitStack() as servers:
        for port in ports:
            server = servers.enter_context(socketserver.ThreadingTCPServer(("127.0.0.3", port), Forward))
            server.daemon_threads = True
            threading.Thread(target=server.serve_forever).start()
            servers.callback(server.shutdown)

        assert eventually(log.named) == [VICTIM]
        eventually(
            lambda: [(it["victim"], it["active"]) for it in actor.get("/v1/attacks")["attacks"]] == [(VICTIM, False)]
        )
    (attack,) = actor.get("/v1/attacks")["attacks"]
    assert attack["duration_ms"] > 1000 * lasted - 500 and "missing_ingresses" not in attack
