"""What keeps a node working, and a command truthful, beside strangers, silent nodes and a broken log."""

import contextlib
import fcntl
import http.server
import json
import os
import resource
import signal
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

from harness import A, B, eventually


def port_of(node):
    return urlsplit(node.url).port


def test_a_node_sends_no_token_and_believes_no_unsigned_answer(up):
    cluster = up(replicas=2)
    asking, gone = cluster.replicas
    heard = []

    class Stranger(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            heard.append(str(self.headers))
            self.send_response(200)
            self.end_headers()
            self.wfile.write(b'{"ready": true}')

    gone.stop()
    with http.server.ThreadingHTTPServer(("127.0.0.1", port_of(gone)), Stranger) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            eventually(lambda: "has another cluster key" in str(asking.get("/v1/cluster")["problems"]))
        finally:
            server.shutdown()
    assert heard and cluster.token not in str(heard)


def test_a_call_between_nodes_needs_a_signature_that_was_made_for_it(up):
    first, second = up(replicas=2).replicas
    path, body = "/v1/peer/findings", json.dumps([])
    signed = first.headers(path, body)
    assert second.call(path, body, signed)[0] == 401
    assert first.call(path, body + " ", first.headers(path, body))[0] == 401
    assert first.call(path, body, signed)[0] != 401
    assert first.call(path, body, signed)[0] == 401
    first.restart()
    assert first.call(path, body, signed)[0] == 401
    assert first.call(path, body, first.headers("/v1/status"))[0] == 401


def test_a_target_may_be_a_whole_url_and_a_wrong_method_is_told_the_right_one(up):
    replica = up(replicas=1).replicas[0]
    assert [replica.call(replica.url + path)[0] for path in ("", "/healthz", "/v1/status")] == [200] * 3
    assert replica.call(replica.url + "/v1/status", headers={})[0] == 401
    connection = replica.connect()
    connection.request("OPTIONS", "/healthz")
    answer = connection.getresponse()
    assert (answer.status, answer.getheader("Allow")) == (405, "GET, HEAD")
    connection.close()


def test_calls_that_wait_for_a_silent_node_do_not_queue(up):
    cluster = up(replicas=1)
    cluster.witnesses[0].pause()
    started = time.monotonic()
    with ThreadPoolExecutor(100) as pool:
        answers = list(pool.map(cluster.replicas[0].get, ["/v1/cluster"] * 100))
    # Each survey waits a second for the witness.
    assert time.monotonic() - started < 50 and not any(answer["all_ready"] for answer in answers)


def test_strangers_leave_a_node_its_files_and_threads(up):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    witness = up(replicas=1).witnesses[0]
    witness.argv = ["prlimit", "--nofile=256", *witness.argv]
    witness.restart()
    with contextlib.ExitStack() as stack:
        for _ in range(300):
            stack.enter_context(socket.create_connection(("127.0.0.1", port_of(witness))))
        assert eventually(witness.get, "/v1/status")["ready"]
        assert len(os.listdir(f"/proc/{witness.pid}/fd")) < 200
    assert "HTTP connections" in witness.log.read_text()


def test_a_stalled_log_stops_no_probe_and_a_failed_write_ends_no_log(up):
    cluster = up(replicas=1)
    (replica,) = cluster.replicas
    replica.stop()
    reader, writer = os.pipe()
    os.write(writer, bytes(fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ)))
    replica.process = subprocess.Popen(replica.argv, stderr=writer)
    replica.pid = replica.process.pid
    eventually(replica.ready)
    replica.stop(signal.SIGTERM)
    os.close(reader), os.close(writer)

    switch = cluster.switches[0]
    unlimited = resource.prlimit(switch.pid, resource.RLIMIT_FSIZE)
    resource.prlimit(switch.pid, resource.RLIMIT_FSIZE, (switch.log.stat().st_size + 1, unlimited[1]))
    size = switch.log.stat().st_size
    switch.send(signal.SIGHUP)
    eventually(lambda: switch.log.stat().st_size > size)
    eventually(switch.get, "/healthz")
    resource.prlimit(switch.pid, resource.RLIMIT_FSIZE, unlimited)
    switch.stop(signal.SIGTERM)
    assert switch.log.read_text().endswith("stopped\n")


def test_get_finds_the_replica_that_has_the_prefix(up):
    cluster = up("--topics", 3, replicas=2)
    cluster.replicas[0].save({B: (7, 1)})
    cluster.file.write_text(cluster.file.read_text().replace("[[replica]]\n", "[[replica]]\nserves_peers = false\n"))
    for replica in cluster.replicas:
        replica.restart("--subscribe", str(replica.id))
    assert json.loads(cluster.run("get", B, "--json").stdout)["totals"][0]["bytes"] == 7
    assert "not tracked" in cluster.run("get", A, "203.0.113.0/24", status=1).stderr


def test_alerts_says_when_no_replica_can_see_a_flood(up):
    cluster = up("--threshold-pps", 30000, replicas=2)
    for switch in cluster.switches:
        switch.pause()
    eventually(lambda: "Detection is blind" in cluster.run("alerts").stdout)
    assert cluster.replicas[0].get("/v1/alerts")["detection"]["sure"] is None


def test_a_replica_and_the_witnesses_know_whose_silence_makes_answers_stale(up):
    cluster = up()
    for replica in cluster.replicas[1:]:
        replica.stop()
    eventually(lambda: "replicas are silent: 1, 2." in str(cluster.replicas[0].get("/v1/status")["problems"]))
    eventually(lambda: cluster.witnesses[0].get("/v1/status")["heard_replicas"] == [0])
