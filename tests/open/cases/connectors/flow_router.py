"""A cluster with one IPFIX input and a limit of 10,000 pps, and a router for it."""
import socket
import struct
import time

from inputs_site import Site

NET, HOST = "10.0.1.0/24", "10.0.1.9"
FIELDS = [(12, 4), (1, 8), (2, 8), (4, 1), (7, 2), (152, 8), (153, 8)]
USUAL = {"long_intervals", "sparse_samples"}


def start(more=""):
    site = Site()
    rules = '[detect]\npps = 10000\n[actions]\njson_lines = "bans.jsonl"'
    site.init([NET], rules, f'[[input]]\nipfix = "127.0.0.21:4739"\n{more}')
    site.start()
    return site


def faults(site):
    """The present and recent causes, apart from those of any healthy exporter."""
    status = site.get("status")
    causes = {*status["detection"]["causes"], *(lapse["cause"] for lapse in status["lapses"] if lapse["age_ms"] < 500)}
    return causes - USUAL


def ticks(seconds, step=0.1):
    for turn in range(round(seconds / step)):
        time.sleep(step)
        yield turn


def a_set(number, body):
    return struct.pack("!2H", number, 4 + len(body)) + body


TEMPLATE = a_set(2, struct.pack("!2H", 256, len(FIELDS)) + b"".join(struct.pack("!2H", *one) for one in FIELDS))
OPTIONS_TEMPLATE = a_set(3, struct.pack("!7H", 300, 2, 1, 149, 4, 34, 4))


def rate(one_in):
    return a_set(300, struct.pack("!2I", 1, one_in))


class Router:
    def __init__(self):
        self.socket, self.numbers, self.ahead = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), {}, 0

    def flow(self, packets, age=0.1):
        now = int((time.time() + self.ahead) * 1000)
        rest = struct.pack("!QQBHQQ", 100 * packets, packets, 17, 5000, now - int(age * 1000), now)
        return a_set(256, socket.inet_aton(HOST) + rest)

    def send(self, body, records=1, domain=1):
        """Gives the datagram."""
        number = self.numbers.get(domain, 0)
        self.numbers[domain] = number + records
        return self.deliver(
            struct.pack("!2H3I", 10, 16 + len(body), int(time.time() + self.ahead), number, domain) + body
        )

    def deliver(self, datagram):
        self.socket.sendto(datagram, ("127.0.0.21", 4739))
        return datagram
