"""What the cases about flags share: a small cluster with given rules, timed publishes, captures and a verdict."""
import datetime
import functools
import socket
import struct
import sys
import threading
import time
import traceback

from nodes import Cluster, P, isolated, sleep

CONTROL = "--control" in sys.argv
LATE = {"late_signals", "late_rates"}


class Site(Cluster):
    """Tracks P(0), P(1) and so on, which are 10.0.0.0/24, 10.0.1.0/24 and so on."""

    def __init__(self, root, rules, replicas=2, **more):
        super().__init__(root, replicas=replicas, **more)
        self.rules(rules)

    def rules(self, text):
        (self.file.parent / "rules.toml").write_text(f"version = 1\n{text}\n")

    def add_input(self, text):
        with self.file.open("a") as out:
            out.write(f"\n[[input]]\n{text}\n")

    def up(self):
        super().up()
        sleep(2)
        return self

    def apply(self, rules):
        self.rules(rules)
        code, text = self.cli("apply")
        assert code == 0, text

    def send(self, replica, packets, start, end, needed=True):
        """Publishes {prefix: packets} as having passed between two Unix times. A `needed` count must enter the
        rates."""
        counts = [{"prefix": p, "packets": round(n), "bytes": round(n) * 100} for p, n in packets.items()]
        code, answer = self.call(("replica", replica), f"/v1/publish?from={start:.6f}&to={end:.6f}", {"counts": counts})
        assert answer.get("in_rates") or not needed, (code, answer)
        return bool(answer.get("in_rates"))

    def steady(self, replica, rates, seconds, interval, start=None, needed=True, exact=False):
        """Publishes {prefix: pps} in intervals with no gap and no overlap. If they are `needed`, nine in ten must
        enter the rates."""
        start, calls, taken = start or time.time(), [], []

        def one(end):
            taken.append(
                self.send(
                    replica, {p: r * interval for p, r in rates.items()}, end if exact else end - interval, end, False
                )
            )

        for step in range(round(seconds / interval)):
            at(end := start + (step + 1) * interval)
            calls.append(background(one, end))
        for call in calls:
            call.join()
        assert sum(taken) >= 0.9 * len(calls) or not needed, "the machine is too busy"

    def exact(self, replica, rates, seconds, needed=True):
        """The same in 20 counts a second, each with an exact time."""
        self.steady(replica, rates, seconds, 0.05, needed=needed, exact=True)

    def alerts(self, replica=0, **fields):
        code, answer = self.call(("replica", replica), "/v1/alerts", timeout=20)
        assert code == 200, (code, answer)
        return sorted((a for a in answer["alerts"] if all(a[k] == v for k, v in fields.items())), key=lambda a: a["id"])

    def detection(self, replica=0):
        return self.status(("replica", replica)).get("detection") or {"state": "none", "causes": [], "sure": None}

    def watch(self, replica=0):
        """A list that grows by (Unix time, detection) ten times a second."""
        seen = []

        def run():
            while True:
                seen.append((time.time(), self.detection(replica)))
                sleep(0.1)

        background(run)
        return seen

    def capture(self, replica, packets):
        """Gives a replica a capture of UDP packets from port 53, as (seconds, address). Call it before up()."""
        with open(self.root / f"{replica}.pcap", "wb") as out:
            out.write(struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 101))
            for seconds, to in sorted(packets):
                head = udp(to, 100)
                out.write(struct.pack("<4I", *divmod(round(seconds * 1e6), 10**6), len(head), 100) + head)
        self.add_input(f'replicas = [{replica}]\npcap = "{self.root}/{replica}.pcap"\nstart_file = "{self.root}/start"')

    def play(self):
        """Starts the captures, and returns the Unix time of their second 0."""
        (self.root / "start.new").write_text(str(int((time.clock_gettime(time.CLOCK_MONOTONIC_RAW) + 0.8) * 1e9)))
        (self.root / "start.new").rename(self.root / "start")
        return time.time() + 0.8


class Router:
    """An sFlow agent that samples 1 in `rate` for replica 0. Make it before up()."""

    def __init__(self, site, rate, more=""):
        site.add_input(f'replicas = [0]\nsflow = "127.0.0.1:6343"\n{more}')
        self.rate, self.samples, self.datagrams, self.booted = rate, 0, 0, time.monotonic() - 1000
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)

    def send(self, packets):
        """Sends a sample of each (address, IP bytes) now."""
        for first in range(0, len(packets), 12):
            part, body = packets[first : first + 12], b""
            for to, size in part:
                self.samples += 1
                body += struct.pack(
                    ">16I",
                    1,
                    100,
                    self.samples,
                    1,
                    self.rate,
                    self.samples * self.rate % 2**32,
                    0,
                    1,
                    2,
                    1,
                    1,
                    60,
                    1,
                    size + 18,
                    4,
                    42,
                )
                body += b"\2" * 12 + b"\x08\0" + udp(to, size) + b"\0\0"
            self.datagrams += 1
            uptime = int((time.monotonic() - self.booted) * 1000)
            self.socket.sendto(
                struct.pack(">7I", 5, 1, 0x7F000001, 0, self.datagrams, uptime, len(part)) + body, ("127.0.0.1", 6343)
            )

    def steady(self, flows, seconds):
        """Sends evenly spaced samples for {(address, IP bytes): pps}."""
        start = time.time()
        for step in range(round(seconds * 20)):
            at(start + (step + 1) / 20)
            self.send(
                [
                    one
                    for one, pps in flows.items()
                    for _ in range(int((step + 1) * pps / 20 / self.rate) - int(step * pps / 20 / self.rate))
                ]
            )


@functools.cache
def udp(to, size):
    """The IP and UDP headers of a packet of `size` bytes."""
    if ":" in to:
        return (
            struct.pack(">IHBB", 6 << 28, size - 40, 17, 64)
            + socket.inet_pton(socket.AF_INET6, "2001:db8:ffff::1")
            + socket.inet_pton(socket.AF_INET6, to)
            + struct.pack(">4H", 53, 4444, size - 40, 0)
        )
    return struct.pack(
        ">BBHIBBH4s4s4H", 0x45, 0, size, 0, 64, 17, 0, b"\xc0\0\2\1", socket.inet_aton(to), 53, 4444, size - 20, 0
    )


def host(prefix, last=7):
    return P(prefix).replace(".0/24", f".{last}")


def flow(to, pps, start, seconds):
    return [(start + i / pps, to) for i in range(round(pps * seconds))]


def at(moment):
    sleep(max(0, moment - time.time()))


def background(work, *arguments):
    thread = threading.Thread(target=work, args=arguments, daemon=True)
    thread.start()
    return thread


def unix(text):
    return datetime.datetime.fromisoformat(text).timestamp()


def sure_pps(detection):
    return (detection["sure"] or {}).get("packets_per_s") or float("inf")


def said(seen, start=0, end=float("inf")):
    """Of the looks in that time: the share that said `full`, the median sure rate, and all causes.

    Lateness that leaves a sure rate counts as `full`, since a busy host causes it and it excuses no missed flood.
    """
    looks = [d for t, d in list(seen) if start <= t <= end]
    assert looks, "status did not answer"
    full = sum(d["state"] in ("full", "weakened") and set(d["causes"]) <= LATE for d in looks)
    return (
        full / len(looks),
        sorted(map(sure_pps, looks))[len(looks) // 2],
        sorted({c for d in looks for c in d["causes"]} - LATE),
    )


def run(case):
    """`case(folder)` returns whether the bug showed, and a line that says what was expected and what came."""

    def main(root):
        failures = []
        threading.excepthook = lambda failure: failures.append(failure.exc_value)
        try:
            shown, line = case(root)
            assert not failures, failures[0]
        except Exception as error:
            traceback.print_exc()
            print("not judged:", repr(error))
            return 2
        print(("BUG: " if shown else "ok: ") + line)
        return int(bool(shown))

    isolated(main)
