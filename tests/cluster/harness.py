"""Runs the real program, and talks to it only through its public interfaces."""

import ctypes
import hashlib
import hmac
import http.client
import json
import os
import re
import select
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import time
from email.utils import parsedate_to_datetime
from ipaddress import IPv4Address, ip_network
from pathlib import Path
from urllib.parse import parse_qsl, urlencode, urlsplit

import pytest

ROOT = Path(__file__).resolve().parents[2]
PROGRAM = os.environ.get("TALLYCAST", str(ROOT / "build/release/tallycast"))
PATIENCE_S = int(os.environ.get("TALLYCAST_PATIENCE_S", 60))
BLIND = 4

A, B, V6 = "192.0.2.0/24", "198.51.100.0/24", "2001:db8::/32"
PREFIXES = (A, B, V6)


def run(*arguments, status=None):
    """By default it must succeed. For `status` that means that the nodes are ready, even if one is blind."""
    usual = (0, BLIND) if arguments[:1] == ("status",) else (0,)
    result = subprocess.run([PROGRAM, *map(str, arguments)], capture_output=True, text=True, timeout=3 * PATIENCE_S)
    assert result.returncode in (usual if status is None else (status,)), result.stdout + result.stderr
    return result


def need(tool):
    return shutil.which(tool) or pytest.skip(f"{tool} is not installed")


def is_sanitized():
    return re.search(rb"__[at]san_init", Path(PROGRAM).read_bytes()) is not None


def eventually(condition, *arguments):
    """Returns the condition's first true value. It may also fail by assertion, or find a node not yet listening."""
    deadline = time.monotonic() + PATIENCE_S
    while True:
        try:
            value = condition(*arguments)
            assert value
            return value
        except (AssertionError, ConnectionError):
            if time.monotonic() > deadline:
                raise
        time.sleep(0.02)


def write_capture(path, packets):
    """`packets` holds (seconds, destination, IP bytes). Each gets another source address."""
    with open(path, "wb") as out:
        raw_ip = 101
        out.write(struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, raw_ip))
        for source, (seconds, destination, size) in enumerate(sorted(packets), start=0x0A000000):
            out.write(struct.pack("<IIII", *divmod(round(seconds * 1e6), 10**6), 20, size))
            out.write(struct.pack("!BBHIBBHII", 0x45, 0, size, 0, 64, 17, 0, source, int(IPv4Address(destination))))
    return path


def steady(destination, per_second, start, end, size=100):
    return [(start + i / per_second, destination, size) for i in range(round((end - start) * per_second))]


def frame_to(prefix, size):
    """An Ethernet frame of `size` IP bytes to the prefix's first address."""
    network = ip_network(prefix)
    if network.version == 4:
        kind, header = 0x0800, struct.pack("!BBHIBBHI", 0x45, 0, size, 0, 64, 17, 0, 0x0A000001)
    else:
        kind, header = 0x86DD, struct.pack("!IHBB16s", 6 << 28, size - 40, 17, 64, b"\xfd")
    packet = (header + network.network_address.packed).ljust(size, b"\0")
    return struct.pack("!6s6sH", b"\2\0\0\0\0\1", b"\2\0\0\0\0\2", kind) + packet


def sflow_datagram(frames, rate):
    """Each frame is a flow sample, with a header of 128 bytes."""

    def tagged(body):
        return struct.pack("!II", 1, len(body)) + body

    def sample(frame):
        record = struct.pack("!4I128s", 1, max(len(frame), 128) + 4, 4, 128, frame)
        return tagged(struct.pack("!8I", 0, 0, rate, 0, 0, 0, 0, 1) + tagged(record))

    return struct.pack("!7I", 5, 1, 0x7F000001, 0, 0, 0, len(frames)) + b"".join(map(sample, frames))


def exporter_table(owner: int = 0, **keys: object) -> str:
    """An [[exporter]] for sFlow from 127.0.0.1, at any rate and port. `source` stands for the key `from`."""
    usual = {"from": keys.pop("source", "127.0.0.1"), "owner": owner, "sends": "sflow", "border_ports": "all"}
    keys = {**usual, "sampling": [1, 2**32 - 1], **keys}
    return "\n[[exporter]]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items())


def listener_table(replica: int, collector: tuple[str, int], kind: str = "sflow") -> str:
    return f'\n[[input]]\nreplicas = [{replica}]\n{kind} = "{collector[0]}:{collector[1]}"\n'


def router_tables(replica: int, collector: tuple[str, int], **keys: object) -> str:
    """A listener, and one router that sends to it."""
    kind = "sflow" if keys.get("sends", "sflow") == "sflow" else "ipfix"
    return listener_table(replica, collector, kind) + exporter_table(replica, **keys)


def items_for(prefix, size, packets):
    """No item has a count of 2^63 or more."""
    parts = [(size // 2, packets // 2)] * 2 + [(size % 2, packets % 2)] if (size | packets) >> 63 else [(size, packets)]
    return [{"prefix": prefix, "bytes": size, "packets": packets} for size, packets in parts]


def as_snapshot(folder):
    """Has a copy of a witness's folder pass for the folder itself, as a snapshot of its disk would."""
    if (folder / "birth").exists():
        (folder / "birth").write_text("1\nunborn\n")
    return folder


PRCTL, PR_SET_PDEATHSIG = ctypes.CDLL(None).prctl, 1


def set_apart():
    """For a child that may be paused. The kernel resumes the tests' process group when its shell exits."""
    os.setpgid(0, 0)
    PRCTL(PR_SET_PDEATHSIG, signal.SIGKILL)


class Node:
    def __init__(self, entry, token):
        self.role, self.id, self.pid, self.url = entry["role"], entry["id"], entry["pid"], entry["http"]
        self.argv, self.data_dir, self.log = entry["argv"], Path(entry["data_dir"]), Path(entry["log"])
        self.token = token
        self.process = None

    def connect(self):
        url = urlsplit(self.url)
        if url.scheme == "https":
            trust = ssl.create_default_context(cafile=self.file("ca.pem"))
            trust.verify_flags |= ssl.VERIFY_X509_STRICT
            return http.client.HTTPSConnection(url.netloc, timeout=PATIENCE_S, context=trust)
        return http.client.HTTPConnection(url.netloc, timeout=PATIENCE_S)

    def file(self, name):
        """One that is beside its cluster file."""
        return Path(self.argv[self.argv.index("--cluster") + 1]).with_name(name)

    def headers(self, path, body=None, run=None):
        """The token, or for a call between nodes a signature with the cluster key, which serves once."""
        return (
            self.signed(path, body, run) if path.startswith("/v1/peer/") else {"Authorization": f"Bearer {self.token}"}
        )

    def signed(self, path, body=None, run=None, method=None):
        if run is None:
            run = self.call("/v1/peer/", headers=self.headers("/v1/peer/", run=0))[1]["run"]
        key = bytes.fromhex(self.file("cluster.key").read_text())
        url, method = urlsplit(path), method or ("GET" if body is None else "POST")
        digest = hashlib.sha256(body if isinstance(body, bytes) else (body or "").encode()).hexdigest()
        start = f"{run}.{time.monotonic_ns()}.1 {digest}"
        parts = [url.path, *(part for pair in sorted(parse_qsl(url.query)) for part in pair)]
        text = f"call {start} {self.role} {self.id} {method} " + " ".join(f"{len(part)}:{part}" for part in parts)
        return {"Authorization": f"Tallycast {start} {hmac.new(key, text.encode(), 'sha256').hexdigest()}"}

    def call(self, path, body=None, headers=None, method=None):
        """Returns the status, and the body parsed if it is JSON. Like a command, it signs if no token is taken yet."""
        if headers is None:
            status, answer = self.call(path, body, self.headers(path, body), method)
            if status != 503 or "tokens_closed" not in answer:
                return status, answer
            headers = self.signed(path, body, method=method)
        connection = self.connect()
        try:
            connection.request(method or ("GET" if body is None else "POST"), path, body, headers)
            response = connection.getresponse()
            text = response.read().decode()
            is_json = response.getheader("Content-Type") == "application/json"
            return response.status, json.loads(text) if is_json else text
        finally:
            connection.close()

    def get(self, path):
        status, body = self.call(path)
        assert status == 200, body
        return body

    def publish(self, counts):
        """Where the prefixes lie in several shards and some take their part, the others are asked until they do."""
        items = [item for prefix, total in counts.items() for item in items_for(prefix, *total)]
        path = f"/v1/publish?from={(now := time.time())}&to={now}"
        status, body = self.call(path, json.dumps({"counts": items}))
        if status == 400 and "split=true" in body["error"]:
            status, body = self.call(f"{path}&split=true", json.dumps({"counts": items}))
            if {part["outcome"] for part in body.get("parts", [])} == {"saved", "refused"}:
                for part in (part for part in body["parts"] if part["outcome"] == "refused"):
                    rest = json.dumps({"counts": [items[place] for place in part["items"]]})
                    status, body = eventually(lambda rest=rest: (answer := self.call(path, rest))[0] != 503 and answer)
        return status, body

    def save(self, counts):
        status, body = self.publish(counts)
        assert status == 200, body
        return body["acks"]

    def read(self, prefixes, **more):
        return self.call("/v1/totals?" + urlencode({"prefix": list(prefixes), **more}, doseq=True))

    def totals(self, prefixes):
        status, body = self.read(prefixes)
        assert status == 200, body
        return {total["prefix"]: (total["bytes"], total["packets"]) for total in body["totals"]}

    def alerts(self):
        return self.get("/v1/alerts")["alerts"]

    def metric(self, name):
        return self.get("/v1/status")["metrics"][name]

    def fresh(self):
        return self.get("/v1/status")["fresh"]

    def ready(self):
        return self.call("/readyz")[0] == 200

    def wall_clock(self):
        connection = self.connect()
        connection.request("GET", "/healthz")
        date = connection.getresponse().getheader("Date")
        connection.close()
        return parsedate_to_datetime(date).timestamp()

    def refuses(self):
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", urlsplit(self.url).port)) != 0

    def send(self, number):
        os.kill(self.pid, number)

    def pause(self):
        self.send(signal.SIGSTOP)
        eventually(lambda: all(") T " in task.read_text() for task in Path(f"/proc/{self.pid}").glob("task/*/stat")))

    def gone(self):
        return self.process.poll() is not None if self.process else not Path(f"/proc/{self.pid}").exists()

    def stop(self, number=signal.SIGKILL):
        self.send(number)
        eventually(self.gone)

    def start(self, *more, environment=None):
        with open(self.log, "a") as log:
            self.process = subprocess.Popen(
                [*self.argv, *more],
                stdout=log,
                stderr=log,
                env={**os.environ, **(environment or {})},
                preexec_fn=set_apart,
            )
        self.pid = self.process.pid

    def restart(self, *more, environment=None):
        self.stop()
        self.start(*more, environment=environment)
        eventually(self.ready)


class Cluster:
    """`tallycast up`, from its start until `ready`."""

    def __init__(self, folder, *options):
        self.dir = Path(folder)
        self.file = self.dir / "cluster.toml"
        self.nodes = []
        self.process = subprocess.Popen([PROGRAM, "up", "--dir", self.dir, *map(str, options)], stdout=subprocess.PIPE)
        if not select.select([self.process.stdout], [], [], 3 * PATIENCE_S)[0]:
            self.process.kill()
        assert self.process.stdout.readline() == b"ready\n"
        self.token = (self.dir / "api-token").read_text().strip()
        self.nodes = [Node(entry, self.token) for entry in json.loads((self.dir / "nodes.json").read_text())]
        self.switches, self.leaves, self.witnesses, self.aggregators, self.replicas = (
            [node for node in self.nodes if node.role == role]
            for role in ("switch", "leaf", "witness", "aggregator", "replica")
        )

    def run(self, *arguments, status=None):
        return run(*arguments, "--cluster", self.file, status=status)

    def add_input(self, source):
        """Restarts the first replica with this source."""
        self.file.write_text(f"{self.file.read_text()}\n[[input]]\nreplicas = [0]\n{source}\n")
        self.replicas[0].restart()
        eventually(self.replicas[0].fresh)

    def add_router(self, collector: tuple[str, int], **keys: object) -> None:
        """Restarts the first replica with a listener, and a router as exporter_table() declares it."""
        self.file.write_text(self.file.read_text() + router_tables(0, collector, **keys))
        self.replicas[0].restart()
        eventually(self.replicas[0].fresh)

    def await_totals(self, expected, replicas=None):
        def exact(replica):
            assert replica.totals(expected) == expected
            return True

        for replica in replicas or self.replicas:
            eventually(exact, replica)

    def await_capture(self):
        for replica in self.replicas:
            eventually(replica.metric, "captures_finished")

    def stop(self, number=signal.SIGTERM):
        for node in self.nodes:
            if node.process:
                node.process.kill()
                node.process.wait()
        self.process.send_signal(number)
        self.process.stdout.close()
        status = self.process.wait(PATIENCE_S)
        for node in self.nodes:
            assert "Sanitizer" not in node.log.read_text(), node.log.read_text()
        return status


def launch(folder, *options, replicas=3, prefixes=PREFIXES, rules=None):
    """A cluster in `folder`/cluster. `prefixes` is a list of them or a file, and `rules` the text of a rules file."""
    if not isinstance(prefixes, Path):
        (folder / "prefixes").write_text("".join(f"{prefix}\n" for prefix in prefixes))
        prefixes = folder / "prefixes"
    if rules is not None:
        (folder / "rules.toml").write_text(rules)
        options += ("--rules", folder / "rules.toml")
    return Cluster(folder / "cluster", "--replicas", replicas, "--prefixes", prefixes, *options)
