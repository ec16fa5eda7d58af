"""The HTTP calls: their answers, statuses and limits."""

import contextlib
import http.client
import json
import re
import resource
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pytest
from harness import A, B, PREFIXES, V6, eventually, launch
from test_rules import rules

ONCE = "198.18.7.0/24"
LONG = [f"2001:1db8:aaaa:bbbb:cccc:dddd:eeee:{0x1000 + i:x}/128" for i in range(1000)]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    running = launch(tmp_path_factory.mktemp("http"), "--topics", 4, prefixes=[*PREFIXES, ONCE, *LONG])
    yield running
    running.stop()


def test_a_publish_is_acknowledged_with_its_stamp_and_reaches_every_replica(cluster):
    (ack,) = cluster.replicas[0].save({A: (1500, 1)})
    assert ack["topic"] == 0 and ack["sequence"] >= 1 and re.fullmatch("[0-9a-f]{16}", ack["epoch"])
    cluster.await_totals({A: (1500, 1)})
    status, body = eventually(lambda: (answer := cluster.replicas[1].read([A], require="fresh"))[0] == 200 and answer)
    assert body["fresh"] is True and 0 <= body["age_ms"] <= 20


@pytest.mark.parametrize("header", ["Idempotency-Key", "idempotency-key", "X-Idempotency-Key"])
def test_a_publish_that_asks_to_be_counted_once_is_refused_and_never_counted(cluster, header):
    prefix, replica = ONCE, cluster.replicas[0]
    before = eventually(lambda: replica.fresh() and replica.totals([prefix]))[prefix][1]
    body = json.dumps({"counts": [{"prefix": prefix, "bytes": 0, "packets": 1000}]})
    headers = {**replica.headers("/v1/publish"), header: '"8e03978e"'}
    for node in (replica, replica, cluster.replicas[1]):
        status, answer = node.call("/v1/publish", body, headers)
        assert status == 400 and "would take effect twice" in answer["error"]
    assert replica.call("/v1/status", headers=headers)[0] == 200
    replica.save({prefix: (0, 1)})
    cluster.await_totals({prefix: (0, before + 1)})


def test_counts_are_exact_in_64_bits(cluster):
    cluster.replicas[0].save({B: (2**64 - 2, 2**53 + 1)})
    cluster.replicas[1].save({B: (1, 2)})
    cluster.await_totals({B: (2**64 - 1, 2**53 + 3)})


def test_a_call_can_name_a_thousand_long_prefixes(cluster):
    counts = {prefix: (i, 1) for i, prefix in enumerate(LONG)}
    topics = {ack["topic"] for ack in cluster.replicas[2].save(counts)}
    assert topics == {0, 1, 2, 3} or (len(topics) == 1 and min(topics) > 3)
    cluster.await_totals(counts)
    assert cluster.replicas[0].read([*LONG, A])[0] == 400
    # A tick goes under the catch-all topic if its window has no frame for each topic. An idle window has four.
    spread = {prefix: (1, 1) for prefix in LONG[::333]}
    eventually(lambda: sorted(ack["topic"] for ack in cluster.replicas[2].save(spread)) == [0, 1, 2, 3])


def test_a_prefix_is_answered_as_it_was_spelt(cluster):
    assert cluster.replicas[0].totals(["2001:0DB8:0::/32"]) == {"2001:0DB8:0::/32": (0, 0)}


def item(**changes):
    return json.dumps(
        {"counts": [{"prefix": V6, "bytes": 1, "packets": 1}, {"prefix": V6, "bytes": 1, "packets": 1, **changes}]}
    )


MALFORMED = {
    "empty": "",
    "cut off": item()[:-2],
    "a list": "[]",
    "no counts": '{"counts": []}',
    "missing field": json.dumps({"counts": [{"prefix": V6, "bytes": 1}]}),
    "unknown field": item(octets=1),
    "negative": item(bytes=-1),
    "fraction": item(bytes=1.5),
    "too wide": item(packets=2**64),
    "negative, in 64 bits": item(bytes=2**64 - 400),
    "text number": item(bytes="1"),
    "boolean": item(bytes=True),
    "bad prefix": item(prefix="192.0.2.0/33"),
    "number prefix": item(prefix=7),
    "deep": "[" * 200_000 + "]" * 200_000,
    "repeated list": item()[:-1] + ", " + item()[1:],
    "repeated count": item().replace('"bytes": 1', '"bytes": 1, "bytes": 2'),
    "text after a NUL": item() + "\0" + item(),
    "not UTF-8": b'{"counts": "\xff"}',
    "too many": json.dumps({"counts": [{"prefix": V6, "bytes": 1, "packets": 1}] * 10_001}),
}


@pytest.mark.parametrize("name", MALFORMED)
def test_a_malformed_publish_is_refused_whole(cluster, name):
    replica = cluster.replicas[0]
    status, body = replica.call("/v1/publish", MALFORMED[name])
    assert status == 400 and body["error"]
    replica.save({V6: (0, 0)})
    assert replica.totals([V6]) == {V6: (0, 0)}


@pytest.mark.parametrize(
    "call",
    ["ban", "unban"] + [f"peer/{call}" for call in ("ban", "board", "findings", "samples", "cut", "cut-part", "join")],
)
def test_no_call_takes_a_body_that_is_too_deep(cluster, call):
    deep = "[" * 400_000 + "]" * 400_000
    status, body = cluster.replicas[0].call(f"/v1/{call}", f'{{"version": {deep}, "prefix": "", "request": "x"}}')
    assert status in (400, 503) and body["error"] and cluster.replicas[0].ready()


@pytest.mark.parametrize(
    "query",
    ["", "prefix=", "prefix", "prefix=%ff", f"prefix={A}%00", f"prefix={A}&require=x", f"prefix={A}&requires=fresh"],
)
def test_a_malformed_read_is_refused(cluster, query):
    status, body = cluster.replicas[0].call(f"/v1/totals?{query}")
    assert status == 400 and body["error"]


@pytest.mark.parametrize("call, body", [("status", None), ("cluster", None), ("reload", "")])
def test_an_unknown_parameter_is_refused(cluster, call, body):
    status, answer = cluster.replicas[0].call(
        f"/v1/{call}?require=fresh", body, method="GET" if body is None else "POST"
    )
    assert status == 400 and "unknown parameter" in answer["error"]


def test_an_untracked_prefix_is_not_found(cluster):
    replica = cluster.replicas[0]
    status, body = replica.read([A, "192.0.2.7"])
    assert status == 404 and "192.0.2.7/32" in body["error"] and A in body["error"]
    assert replica.call("/v1/publish", item(prefix="203.0.113.0/24"))[0] == 404


def test_calls_need_the_token_and_probes_do_not(cluster):
    for node in cluster.nodes:
        for value in (None, "Bearer", f"Bearer {cluster.token[:-1]}", f"Bearer {cluster.token}0", cluster.token):
            for path in ("/v1/status", "/v1/totals", "/v1/nothing"):
                status, body = node.call(path, headers={"Authorization": value} if value else {})
                assert status == 401 and body["error"]
        assert [node.call(path, headers={})[0] for path in ("/healthz", "/readyz", "/metrics")] == [200] * 3
        assert node.get("/v1/status")["role"] == node.role
    assert cluster.replicas[0].call("/v1/publish", item(), headers={})[0] == 401


def test_wrong_paths_methods_and_sizes_get_json_errors(cluster):
    replica = cluster.replicas[0]
    answers = [replica.call("/v1/nothing"), replica.call("/v1/publish"), replica.call("/v1/publish", " " * (2 << 20))]
    assert [(status, list(body)) for status, body in answers] == [(404, ["error"]), (405, ["error"]), (413, ["error"])]
    promised = {"Authorization": f"Bearer {cluster.token}", "Content-Length": str(10**12)}
    assert replica.call("/v1/publish", headers=promised, method="POST")[0] == 413


def test_a_connection_is_kept_across_calls_and_refusals(cluster):
    connection = cluster.replicas[0].connect()
    connection.connect()
    first = connection.sock
    for _ in range(50):
        connection.request("POST", "/v1/publish", item())
        assert json.load(connection.getresponse())["error"]
    assert connection.sock is first
    connection.close()


@pytest.mark.parametrize("opening", [b"", b"GET /healthz HTTP/1.1\r\nX: ", b"GET /healthz HTTP/1.1\r\nHost: x\r\n\r\n"])
def test_connections_with_no_token_lock_nobody_out(cluster, opening):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    replica = cluster.replicas[0]
    kept = replica.connect()

    def status_over_the_kept_connection():
        kept.request("GET", "/v1/status", headers={"Authorization": f"Bearer {cluster.token}"})
        return json.load(kept.getresponse())["ready"]

    assert status_over_the_kept_connection()
    first = kept.sock
    with contextlib.ExitStack() as stack:
        stack.callback(kept.close)
        for _ in range(1100):
            stack.enter_context(socket.create_connection(("127.0.0.1", urlsplit(replica.url).port))).send(opening)
        assert [replica.call(path, headers={})[0] for path in ("/healthz", "/metrics")] == [200, 200]
        assert replica.save({V6: (0, 0)})
        assert status_over_the_kept_connection() and kept.sock is first


def test_clients_that_take_every_connection_lock_no_node_out_and_refused_publishes_show(up):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cluster = up(rules=rules('[actions]\nactors = [0]\njson_lines = "lines"\n'))
    full = cluster.replicas[0]
    eventually(lambda: full.call("/v1/peer/bans")[0] == 200)

    def ask(connection, method, path, body=None):
        connection.request(method, path, body, {"Authorization": f"Bearer {cluster.token}"})
        answer = connection.getresponse()
        return answer.status, json.load(answer)

    with contextlib.ExitStack() as stack:
        pool = [stack.enter_context(contextlib.closing(full.connect())) for _ in range(1025)]
        assert [ask(one, "GET", "/v1/none")[0] for one in pool][-1] == 503
        assert full.call("/v1/peer/bans")[0] == 200
        assert ask(pool[-1], "POST", "/v1/publish", '{"counts": []}')[0] == 503
        eventually(lambda: "publishes_refused" in ask(pool[0], "GET", "/v1/status")[1]["detection"]["causes"])


def test_top_takes_the_mean_rate_of_a_long_publish(up):
    replica = up().replicas[0]
    minute = json.dumps({"counts": [{"prefix": A, "packets": 600, "bytes": 60_000}]})

    def rate_after_a_publish():
        replica.call(f"/v1/publish?from={time.time() - 60}&to={time.time()}", minute)
        rates = []
        for _ in range(25):
            time.sleep(0.1)
            rates.append(replica.call("/v1/top")[1].get("network", {}).get("packets_per_s", 0))
        return max(rates)

    assert eventually(rate_after_a_publish) < 30


def test_the_port_cannot_be_shared(cluster):
    with socket.socket() as other, pytest.raises(OSError):
        other.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
        other.bind(("127.0.0.1", urlsplit(cluster.replicas[0].url).port))


def test_an_outage_gives_504_then_503_and_starves_no_other_call(up):
    cluster = up()
    replica = cluster.replicas[0]
    idle = [replica.connect() for _ in range(200)]
    for connection in idle:
        connection.connect()
    # The kernel has only queued those. After this, the replica holds them all and is not in an outage already.
    eventually(replica.fresh)
    for switch in cluster.switches:
        switch.pause()
    with ThreadPoolExecutor(100) as pool:
        waiting = [pool.submit(replica.publish, {A: (1, 1)}) for _ in range(100)]
        eventually(lambda: not replica.fresh())
        assert replica.read([A])[1]["fresh"] is False
        assert replica.read([A], require="fresh")[0] == 503
        assert not all(call.done() for call in waiting)
        statuses = [call.result()[0] for call in waiting]
    assert 504 in statuses and set(statuses) <= {503, 504}
    assert replica.publish({B: (1, 1)})[0] == 503
    for switch in cluster.switches:
        switch.send(signal.SIGCONT)
    cluster.await_totals({A: (statuses.count(504),) * 2, B: (0, 0)})
    for connection in idle:
        connection.close()


def test_a_replica_gives_no_totals_or_alerts_until_it_has_caught_up(up):
    cluster = up()
    replica = cluster.replicas[0]
    replica.save({A: (5, 1)})
    for witness in cluster.witnesses:
        witness.pause()
    replica.stop()
    replica.start()
    eventually(replica.get, "/healthz")
    answers = [replica.call("/readyz"), replica.read([A]), replica.call("/v1/alerts"), replica.publish({A: (1, 1)})]
    assert [status for status, _ in answers] == [503] * 4
    assert replica.get("/v1/status")["age_ms"] is None
    for witness in cluster.witnesses:
        witness.send(signal.SIGCONT)
    eventually(replica.ready)
    assert replica.totals([A]) == {A: (5, 1)}


def test_a_partial_subscriber_answers_only_for_its_topics(up):
    cluster = up("--topics", 3)
    partial = cluster.replicas[-1]
    cluster.file.write_text(cluster.file.read_text().replace('"replica-2"\n', '"replica-2"\nserves_peers = false\n'))
    partial.restart("--subscribe", "1")
    cluster.replicas[0].save({A: (1, 1), B: (2, 1)})
    cluster.await_totals({B: (2, 1)})
    status, body = partial.read([A])
    assert status == 404 and "subscribe" in body["error"]


def test_bodies_in_chunks_take_room_only_as_they_grow(cluster):
    body = json.dumps({"counts": [{"prefix": A, "bytes": 0, "packets": 0}]}).encode().ljust(170_000)
    jobs = [http.client.HTTPConnection(urlsplit(cluster.replicas[0].url).netloc, timeout=60) for _ in range(80)]
    for job in jobs:
        job.putrequest("POST", "/v1/publish")
        job.putheader("Authorization", f"Bearer {cluster.token}")
        job.putheader("Transfer-Encoding", "chunked")
        job.endheaders(b"%x\r\n%s\r\n" % (len(body), body))
    time.sleep(1)
    for job in jobs:
        with contextlib.closing(job):
            job.send(b"0\r\n\r\n")
            assert b"large bodies" not in job.getresponse().read()
