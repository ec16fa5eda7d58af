"""A library's cluster on loopback, in a temporary folder. The packaged program runs its nodes. Replicas are that
program,
a small program that is built against the installed library, or this process through the installed C functions."""
import ctypes
import hashlib
import http.client
import json
import os
import secrets
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

BIN = os.path.abspath(os.environ.get("TALLYCAST", "build/release/tallycast"))
PREFIX = Path(os.environ.get("TALLYCAST_PREFIX", "build/installed")).resolve()
HERE = Path(__file__).resolve().parent
CONTROL = "--control" in sys.argv
PORTS = {"switch": 7100, "witness": 7200, "aggregator": 7300, "replica": 7400}
OK, ERROR, NOT_READY, STALE, REFUSED, UNKNOWN = range(6)
RESULTS = "OK ERROR NOT_READY STALE REFUSED UNKNOWN".split()
SUMS, PART = 'takes = "sums"\n', "serves_peers = false\n"
children, folders = [], []


class CannotJudge(Exception):
    pass


def need(holds, what):
    if not holds:
        raise CannotJudge(what)
    return holds


def until(holds, seconds=15, step=0.02):
    end = time.monotonic() + seconds
    while not (value := holds()) and time.monotonic() < end:
        time.sleep(step)
    return value


def spawn(words, **options):
    children.append(subprocess.Popen([str(word) for word in words], text=True, **options))
    return children[-1]


def end_children():
    while children:
        child = children.pop()
        child.kill()
        child.wait()


def judge(case):
    """`case` returns whether the promise held, and the last line."""
    try:
        held, line = case()
        code = 0 if held else 1
    except CannotJudge as cause:
        code, line = 2, f"rig: {cause}"
    except Exception as error:
        traceback.print_exc()
        code, line = 2, f"rig: {error!r}"
    end_children()
    for folder in folders:
        shutil.rmtree(folder, ignore_errors=True)
    print(line, flush=True)
    os._exit(code)


class Site:
    """`variables` are (name, keys, topics). `replicas` has the further lines of each [[replica]]. Those in `served`
    get an
    http address and are run by the packaged program."""

    def __init__(
        self,
        variables,
        replicas,
        served=(),
        shards=1,
        aggregators=0,
        switches=1,
        tuning="max_silent_share = 1.0",
        more="",
    ):
        self.folder = Path(tempfile.mkdtemp(prefix="clients-"))
        folders.append(self.folder)
        self.file, self.procs, self.served = self.folder / "cluster.toml", {}, served
        self.counts = {"switch": switches, "witness": 3 * shards, "aggregator": aggregators}
        self.token = secrets.token_hex(32)
        (self.folder / "cluster.key").write_text(secrets.token_hex(32))
        (self.folder / "cluster.key").chmod(0o600)
        text = f'version = 2\nkey_file = "cluster.key"\nshards = {shards}\n[tuning]\n{tuning}\n'
        text += (
            f'[[token]]\nname = "app"\nrole = "operate"\nsha256 = "{hashlib.sha256(self.token.encode()).hexdigest()}"\n'
        )
        for name, keys, topics in variables:
            text += f'[[variable]]\nname = "{name}"\nkeys = {keys}\ntopics = {topics}\n'
        for role, index in self.backbone():
            text += f'[[{role}]]\naddress = "127.0.0.1:{PORTS[role] + index}"\n'
            text += f'data_dir = "witness-{index}"\n' if role == "witness" else ""
        for index, lines in enumerate(replicas):
            text += f'[[replica]]\naddress = "127.0.0.1:{7400 + index}"\n{lines}\n'
            text += f'http = "127.0.0.1:{7400 + index}"\n' if index in served else ""
        self.file.write_text(text + more)

    def backbone(self):
        return [(role, index) for role in self.counts for index in range(self.counts[role])]

    def nodes(self):
        return self.backbone() + [("replica", index) for index in self.served]

    def up(self, waits=True):
        need(library().tallycast_found(bytes(self.file)) == OK, f"cannot found the cluster: {last_error()}")
        self.start(*self.nodes())
        self.await_ready(*self.nodes() * waits)
        return self

    def start(self, *nodes, file=None, words=()):
        for role, index in nodes:
            with open(self.folder / f"{role}-{index}.log", "a") as log:
                self.procs[role, index] = spawn(
                    [BIN, role, "--cluster", file or self.file, "--id", index, *words], stderr=log
                )

    def await_ready(self, *nodes):
        for node in nodes:
            need(
                until(lambda: self.call(node, "/readyz")[0] == 200, 20),
                f"{node} is not ready: {self.log(node)[-400:]!r}",
            )

    def log(self, node):
        return (self.folder / f"{node[0]}-{node[1]}.log").read_text(errors="replace")

    def send(self, number, *nodes):
        for node in nodes:
            self.procs[node].send_signal(number)

    def stop(self, *nodes, number=signal.SIGTERM):
        self.send(number, *nodes)
        return [self.procs[node].wait() for node in nodes]

    def edit(self, old, new, to=None):
        text = self.file.read_text()
        need(old in text, f"the cluster file has no {old!r}")
        path = self.folder / to if to else self.file
        path.write_text(text.replace(old, new, 1))
        return path

    def call(self, node, path, body=None, timeout=10):
        role, index = ("replica", node) if isinstance(node, int) else node
        connection = http.client.HTTPConnection("127.0.0.1", PORTS[role] + index, timeout=timeout)
        try:
            connection.request("GET" if body is None else "POST", path, body, {"Authorization": f"Bearer {self.token}"})
            response = connection.getresponse()
            text = response.read()
            return response.status, json.loads(text) if text.startswith(b"{") else text.decode()
        except (OSError, http.client.HTTPException) as error:
            return 0, {"error": str(error)}
        finally:
            connection.close()

    def publish(self, replica, variable, packets, query=""):
        items = [{"key": key, "bytes": count, "packets": count} for key, count in packets.items()]
        return self.call(replica, f"/v1/publish?variable={variable}{query}", json.dumps({"counts": items}))

    def read(self, replica, variable, keys, query=""):
        """The packets of each key, or None, and the whole answer."""
        status, body = self.call(replica, f"/v1/totals?variable={variable}&keys={','.join(map(str, keys))}{query}")
        return [one["packets"] for one in body["totals"]] if status == 200 else None, body

    def declare(self, node, variable, keys):
        return self.call(node, f"/v1/declare?variable={variable}&keys={keys}", "")

    def cli(self, *words, url=None):
        """With a URL, the command is a thin client."""
        thin = {"TALLYCAST_URL": url, "TALLYCAST_TOKEN": self.token} if url else {}
        done = subprocess.run(
            [BIN, *map(str, words), *([] if url else ["--cluster", self.file])],
            capture_output=True,
            text=True,
            errors="replace",
            timeout=90,
            env={**os.environ, **thin},
        )
        return done.returncode, (done.stdout + done.stderr).strip()

    def build(self, source):
        program = self.folder / Path(source).stem
        done = subprocess.run(
            [
                "g++",
                "-O1",
                "-g",
                "-std=c++20",
                HERE / source,
                "-o",
                program,
                f"-I{PREFIX}/include",
                f"-L{PREFIX}/lib",
                "-ltallycast",
            ],
            capture_output=True,
            text=True,
        )
        need(done.returncode == 0, f"{source} does not build: {done.stderr[-1500:]!r}")
        return program


class Counts(ctypes.Structure):
    _fields_ = [("bytes", ctypes.c_uint64), ("packets", ctypes.c_uint64)]


class Entry(ctypes.Structure):
    _fields_ = [("key", ctypes.c_uint32), ("counts", Counts)]


class Freshness(ctypes.Structure):
    _fields_ = [("age_ns", ctypes.c_int64), ("silent", ctypes.c_uint32), ("holding", ctypes.c_uint32)]


class Event(ctypes.Structure):
    _fields_ = [
        ("kind", ctypes.c_int),
        ("key", ctypes.c_uint32),
        ("variable", ctypes.c_void_p),
        ("tag", ctypes.c_uint64),
        ("result", ctypes.c_int),
        ("in_rates", ctypes.c_bool),
    ]


loaded = []


def library():
    if not loaded:
        types = {
            "p": ctypes.c_void_p,
            "s": ctypes.c_char_p,
            "z": ctypes.c_size_t,
            "u": ctypes.c_uint32,
            "q": ctypes.c_uint64,
            "l": ctypes.c_int64,
            "i": ctypes.c_int,
            "b": ctypes.c_bool,
            "d": ctypes.c_double,
            "v": None,
        }
        loaded.append(ctypes.CDLL(str(PREFIX / "lib/libtallycast.so.0")))
        for name, letters in dict(
            last_error="s",
            found="is",
            open="psupz",
            reload="ip",
            ready="bp",
            problems="zppz",
            close="ipu",
            find_variable="pps",
            declare="ipsusu",
            refresh_variables="ipu",
            keys="up",
            make_adder="pp",
            make_sized_adder="ppz",
            add="bpuqq",
            mark="vpq",
            mark_between="vpll",
            now="l",
            publish="ippzu",
            publish_dated="ippzqqu",
            last_in_rates="b",
            read="ippzpp",
            read_local="ippzpp",
            is_over="bpu",
            follow="pppzu",
            peek="ipzlpp",
            take_events="zppz",
            submit="ippzpq",
            set_limit="ipdd",
            topic_of="issup",
            free_adder="ipp",
        ).items():
            function = getattr(loaded[0], f"tallycast_{name}")
            function.restype, function.argtypes = types[letters[0]], [types[letter] for letter in letters[1:]]
    return loaded[0]


def last_error():
    return library().tallycast_last_error().decode(errors="replace")


class InC:
    """A replica in this process, through the C functions."""

    def __init__(self, file, index, topics=None, waits=True):
        self.c = library()
        listed = None if topics is None else (ctypes.c_uint32 * max(len(topics), 1))(*topics)
        self.replica = self.c.tallycast_open(bytes(file), index, listed, len(topics or ()))
        need(self.replica, f"tallycast_open failed: {last_error()}")
        if waits:
            need(until(self.ready), f"replica {index} is not ready: {self.problems()!r}")

    def ready(self):
        return self.c.tallycast_ready(self.replica)

    def problems(self):
        text = ctypes.create_string_buffer(65536)
        self.c.tallycast_problems(self.replica, text, len(text))
        return text.value.decode(errors="replace")

    def variable(self, name):
        return need(self.c.tallycast_find_variable(self.replica, name.encode()), f"there is no variable {name}")

    def declare(self, name, keys, limit_ms=5000):
        return self.c.tallycast_declare(self.replica, name.encode(), keys, None, limit_ms)

    def refresh(self, limit_ms=5000):
        return self.c.tallycast_refresh_variables(self.replica, limit_ms)

    def reload(self):
        return self.c.tallycast_reload(self.replica)

    def publish(self, name, packets, limit_ms=3000, span_ns=None, age_ns=0):
        entries = (Entry * len(packets))(*[Entry(key, Counts(count, count)) for key, count in packets.items()])
        if span_ns is None:
            return self.c.tallycast_publish(self.variable(name), entries, len(entries), limit_ms)
        return self.c.tallycast_publish_dated(self.variable(name), entries, len(entries), age_ns, span_ns, limit_ms)

    def read(self, name, keys, local=False):
        totals, freshness = (Counts * len(keys))(), Freshness()
        call = self.c.tallycast_read_local if local else self.c.tallycast_read
        result = call(
            self.variable(name), (ctypes.c_uint32 * len(keys))(*keys), len(keys), totals, ctypes.byref(freshness)
        )
        return result, [one.packets for one in totals], freshness

    def is_over(self, name, key):
        return self.c.tallycast_is_over(self.variable(name), key)

    def flood(self, name, keys, per_second, seconds, done=lambda: False):
        """Adds marked packets to each key at an even rate. It ends early, with True, once `done` holds."""
        variable = self.variable(name)
        adder = self.c.tallycast_make_adder(variable)
        began = last = self.c.tallycast_now()
        while not (is_done := done()) and last - began < seconds * 1e9:
            time.sleep(0.001)
            now = self.c.tallycast_now()
            self.c.tallycast_mark_between(adder, last, now)
            for key in keys:
                self.c.tallycast_add(adder, key, 0, int((now - last) * per_second / 1e9))
            last = now
        self.c.tallycast_free_adder(variable, adder)
        return is_done

    def close(self, limit_ms=2000):
        return self.c.tallycast_close(self.replica, limit_ms)


def run_observers(name, expected):
    """Runs one case of observers.cpp."""
    site = Site([("requests", 16, 1)], ["", ""])
    program = site.build("observers.cpp")
    child = spawn(
        [program, site.up().file, name, *["control"] * CONTROL], stdout=subprocess.PIPE, stderr=subprocess.STDOUT
    )
    try:
        lines = child.communicate(timeout=40)[0].splitlines()
    except subprocess.TimeoutExpired:
        return False, f"Expected {expected}; the program hung for 40 s."
    need(child.returncode != 2, f"the program could not prepare the case: {lines[-2:]}")
    end = (
        f"died of {signal.Signals(-child.returncode).name}"
        if child.returncode < 0
        else f"exited with {child.returncode}"
    )
    return child.returncode == 0, f"Expected {expected}; the program {end} after {lines[-2:]}."
