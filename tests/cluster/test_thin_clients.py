"""Variables that are added, grown and used in a running cluster: by command, from Python and from C."""

import ctypes
import http.server
import random
import secrets
import subprocess
import sys
import threading
import time
from pathlib import Path

import pytest
from harness import PATIENCE_S, PROGRAM, ROOT, A, eventually, is_sanitized, run

sys.path.insert(0, str(ROOT / "python"))
import tallycast  # noqa: E402

MORE = """
[[aggregator]]
address = "127.0.0.1:7530"

[[limit]]
variable = "errors"
added = true
packets_per_s = 1000
"""


class Library:
    """The examples' cluster, with a packaged replica."""

    def __init__(self, folder):
        host = f"127.{random.randint(1, 250)}.{random.randint(0, 250)}.1"
        self.file, self.url, self.nodes = folder / "cluster.toml", f"http://{host}:7520", {}
        text = (ROOT / "examples/cluster.toml").read_text().replace("[[replica]]", '[[replica]]\ntakes = "sums"')
        text = text.replace('address = "127.0.0.1:7520"', 'address = "127.0.0.1:7520"\nhttp = "127.0.0.1:7520"')
        self.file.write_text((text + MORE).replace("127.0.0.1", host))
        (folder / "cluster.key").write_text(secrets.token_hex(32))
        self.token = self.run("tokens add app --role publish").stdout.strip()

    def run(self, words, status=0):
        return run(*words.split(), "--cluster", self.file, status=status)

    def start(self):
        for role, id in [("switch", 0), ("aggregator", 0), ("replica", 0), *(("witness", id) for id in range(3))]:
            if (role, id) not in self.nodes:
                self.nodes[role, id] = subprocess.Popen([PROGRAM, role, "--cluster", self.file, "--id", str(id)])
        self.run("found")
        with tallycast.Client(self.url, self.token) as client:
            insist(client.variable("greetings").publish, {0: (0, 0)})
            insist(client.variable("greetings").read, [0])

    def stop(self, *names):
        for name in names or sorted(self.nodes):
            process = self.nodes.pop(name)
            process.terminate()
            assert process.wait(PATIENCE_S) == 0


def insist(call, *arguments):
    def attempt():
        try:
            return [call(*arguments)]
        except tallycast.Unavailable:
            return None

    return eventually(attempt)[0]


def await_totals(variable, expected):
    eventually(lambda: insist(variable.read, expected).totals == expected)


@pytest.fixture
def library(tmp_path):
    cluster = Library(tmp_path)
    try:
        cluster.start()
        yield cluster
        cluster.stop()
    finally:
        for process in cluster.nodes.values():
            process.kill()
            process.wait()


def test_commands_need_only_a_url_and_a_token(library, monkeypatch):
    def thin(words, status=0):
        return run("variables", *words.split(), status=status)

    def publish(counts):
        status = subprocess.run(
            [PROGRAM, "variables", "publish", "errors", *counts.split()], timeout=PATIENCE_S
        ).returncode
        return status != 1

    monkeypatch.setenv("TALLYCAST_URL", library.url)
    library.stop(("witness", 0))
    eventually(lambda: library.run("variables add errors --keys 8"))
    eventually(lambda: library.run("variables grow errors --keys 70000"))
    assert "can only grow" in library.run("variables grow errors --keys 8", status=1).stderr
    assert "together" in library.run(f"variables add huge --keys {2**26}", status=1).stderr
    monkeypatch.setenv("TALLYCAST_TOKEN", library.token)
    assert thin("list").stdout == "greetings 1\nrequests 1024\nerrors 70000\n"
    assert "out of range" in thin("publish errors 1:1:1 70000:1:1", status=1).stderr
    assert "KEY:BYTES:PACKETS" in thin("publish errors 1:-1:1", status=1).stderr
    assert "1048576 keys" in thin("read errors 0-1048576", status=1).stderr
    assert "16384 keys" in thin("follow errors 0-16384", status=1).stderr
    assert "no variable" in thin("read absent 0", status=1).stderr
    assert eventually(lambda: thin("read errors 1")).stdout.startswith("1 0 0 ")
    argv = ["timeout", str(PATIENCE_S), PROGRAM, "variables", "follow", "errors", "1,69999"]
    with subprocess.Popen(argv, stdout=subprocess.PIPE, text=True) as follower:
        try:
            assert [follower.stdout.readline().split()[0] for _ in range(2)] == ["1", "69999"]
            assert "2^63" in thin(f"publish errors 69999:{2**64 - 400}:1", status=1).stderr
            eventually(publish, f"69999:{2**63 - 1}:1 69999:{2**63 - 1}:0 69999:1:0")
            assert follower.stdout.readline().startswith(f"69999 {2**64 - 1} 1 ")
        finally:
            follower.terminate()

    monkeypatch.delenv("TALLYCAST_TOKEN")
    library.stop()
    library.run("variables grow errors --keys 80000 --topics 2")
    library.start()
    with tallycast.Client(library.url, library.token) as client:
        await_totals(client.variable("errors"), {69999: (2**64 - 1, 1), 79999: (0, 0)})


@pytest.mark.parametrize("items", [1, 1000])
def test_a_saved_publish_whose_output_is_lost_exits_with_5(library, monkeypatch, items):
    monkeypatch.setenv("TALLYCAST_URL", library.url)
    monkeypatch.setenv("TALLYCAST_TOKEN", library.token)

    def publish():
        argv = [PROGRAM, "variables", "publish", "requests", "--split", *["7:1500:1"] * items]
        with open("/dev/full", "w") as full:
            done = subprocess.run(argv, stdout=full, stderr=subprocess.PIPE, text=True, timeout=PATIENCE_S)
        return "refused" not in done.stderr and done

    assert eventually(publish).returncode == 5
    with tallycast.Client(library.url, library.token) as client:
        await_totals(client.variable("requests"), {7: (1500 * items, items)})


@pytest.mark.skipif(is_sanitized(), reason="Python cannot load a sanitized library")
def test_the_shared_library_stays_loaded_for_threads_that_outlive_a_close():
    file = next(Path(PROGRAM).parent.rglob("libtallycast.so.0"))
    code = (
        f"import _ctypes as c; c.dlclose(c.dlopen('{file}')); assert 'libtallycast' in open('/proc/self/maps').read()"
    )
    subprocess.run([sys.executable, "-c", code], check=True, timeout=PATIENCE_S)


def test_a_million_keys_are_read_in_one_call(library, monkeypatch):
    eventually(lambda: library.run(f"variables add wide --keys {2**21}"))
    saved = {0: (1, 2), 2**20 - 1: (2**63 - 1, 4), 2**21 - 2: (5, 6)}
    scattered = range(2**21 - 2, -1, -8)
    token = library.run("tokens add reader --role read").stdout.strip()
    library.stop(("replica", 0))
    library.start()
    with tallycast.Client(library.url, library.token) as writer, tallycast.Client(library.url, token) as reader:
        insist(writer.variable("wide").publish, saved)
        wide = reader.variable("wide")
        await_totals(wide, saved)
        for keys in (range(2**20), scattered):
            reading = insist(wide.read, keys, True, 3_600_000)
            assert list(reading.totals) == list(keys)
            assert {key: total for key, total in reading.totals.items() if any(total)} == {
                key: total for key, total in saved.items() if key in keys
            }
        assert not insist(wide.read, scattered, False, 1).fresh
        with pytest.raises(tallycast.Error, match="1048576 keys"):
            wide.read(range(2**20 + 1))
    monkeypatch.setenv("TALLYCAST_URL", library.url)
    monkeypatch.setenv("TALLYCAST_TOKEN", token)
    argv, listed = [PROGRAM, "variables", "read", "wide", "-"], "".join(f"{key}\n" for key in scattered)
    lines = eventually(lambda: subprocess.run(argv, input=listed, capture_output=True, text=True).stdout).splitlines()
    assert len(lines) == len(scattered) and lines[0].startswith(f"{2**21 - 2} 5 6 ") and lines[-1].startswith("6 0 0 ")


def test_a_caller_names_its_own_freshness_bound(library, monkeypatch):
    library.stop(("witness", 0), ("witness", 1))
    monkeypatch.setenv("TALLYCAST_URL", library.url)
    monkeypatch.setenv("TALLYCAST_TOKEN", library.token)
    with tallycast.Client(library.url, library.token) as client:
        greetings = client.variable("greetings")
        eventually(lambda: not insist(greetings.read, [0]).fresh)
        assert insist(greetings.read, [0], True, 3_600_000).age_ms > 20
        assert not insist(greetings.read, [0], False, 1).fresh
        with pytest.raises(tallycast.Error, match="max_age_ms"):
            greetings.read([0], max_age_ms=0)
    read = "variables read greetings 0 --require-fresh".split()
    assert eventually(lambda: run(*read, "--max-age-ms", "3600000")).stdout.startswith("0 0 0 ")
    run(*read, status=1)


@pytest.mark.parametrize("status", [200, 408, 429, 500, 502, 503])
@pytest.mark.parametrize("body", [b'{"error": "no answer"}', b'{"error": {"code": 1}}', b"{}"])
def test_a_publish_that_a_gateway_answers_for_has_an_unknown_outcome(status, body, monkeypatch):
    class Gateway(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_response(status)
            self.end_headers()
            self.wfile.write(body)

    with http.server.HTTPServer(("127.0.0.1", 0), Gateway) as gateway:
        threading.Thread(target=gateway.serve_forever, args=[0.01], daemon=True).start()
        url = f"http://127.0.0.1:{gateway.server_port}"
        monkeypatch.setenv("TALLYCAST_URL", url)
        monkeypatch.setenv("TALLYCAST_TOKEN", "token")
        assert "unknown" in run("variables", "publish", "errors", "1:1:1", status=3).stderr
        with tallycast.Client(url, "token") as client, pytest.raises(tallycast.UnknownOutcome):
            client.variable("errors").publish({1: (1, 1)})
        gateway.shutdown()


def test_python_follows_a_variable_over_a_restore(up, tmp_path):
    cluster = up(replicas=2)
    writer, reader = (tallycast.Client(replica.url, cluster.token) for replica in cluster.replicas)
    with writer, reader:
        errors = writer.declare("errors & more", keys=64, schema="v1")
        readings = reader.variable(errors.name).follow(range(64))
        assert next(readings).totals[7] == (0, 0)
        insist(errors.publish, {7: tallycast.Counts(packets=1)})
        assert next(readings).totals[7].packets == 1
        for nothing in ([], range(0)):
            reading = insist(errors.read, nothing, True)
            assert reading.totals == {} and reading.fresh and reading.age_ms >= 0
        for cause, call in {
            "schema": lambda: writer.declare(errors.name, 64),
            "detector's": lambda: writer.variable("traffic").publish({0: (1, 1)}),
            "no variable": lambda: writer.variable("absent").read([]),
            "whole number": lambda: errors.publish({-1: (1, 1)}),
        }.items():
            with pytest.raises(tallycast.Error, match=cause):
                call()
        cluster.run("backup", tmp_path / "backup")
        insist(writer.declare("later", keys=1).publish, {0: (1, 1)})
        cluster.run("restore", tmp_path / "backup")
        insist(errors.publish, {7: (5, 1)})
        assert next(readings).totals[7] == (5, 2)
        assert list(insist(writer.variables)) == ["traffic", errors.name]
        cluster.await_totals({A: (0, 0)})
        cluster.replicas[0].stop()
        with pytest.raises(tallycast.Unavailable):
            errors.publish({7: (1, 1)})


def test_c_flags_a_key_that_was_added_after_its_limit(library):
    if is_sanitized():
        pytest.skip("Python cannot load a sanitized library")
    c = ctypes.CDLL(str(next(Path(PROGRAM).parent.rglob("libtallycast.so.0"))))
    c.tallycast_open.restype = c.tallycast_find_variable.restype = ctypes.POINTER(ctypes.c_char)
    c.tallycast_is_over.restype = ctypes.c_bool
    own_file = library.file.with_name("own.toml")
    own_file.write_text(library.file.read_text())
    replica = c.tallycast_open(bytes(own_file), 1, None, 0)
    own_file.unlink()  # Its limits were read at the start.
    try:
        assert not c.tallycast_find_variable(replica, b"errors")
        eventually(lambda: c.tallycast_declare(replica, b"errors", 8, None, 1000) == 0)
        errors = c.tallycast_find_variable(replica, b"errors")
        eventually(lambda: library.run("variables grow errors --keys 5000"))
        with tallycast.Client(library.url, library.token) as client:

            def is_flagged(key, *others):
                floods = dict.fromkeys((key, *others), (1, 10**6))
                insist(client.variable("errors").publish, floods, (time.time(), time.time()))
                return c.tallycast_is_over(errors, key)

            # One flood begins before the program has learned of its key, and one after.
            eventually(is_flagged, 7, 4999)
            eventually(lambda: c.tallycast_refresh_variables(replica, 1000) == 0)
            assert c.tallycast_keys(errors) == 5000
            eventually(is_flagged, 4999)
            eventually(is_flagged, 4000)
            with pytest.raises(tallycast.Error, match="role"):
                client.declare("more", 1)
        assert not c.tallycast_is_over(errors, 4998)
    finally:
        c.tallycast_close(replica, 1000)
