"""Unbans that hold for the wrong flood. The first argument names the case, and --control leaves out its trigger."""

import random
import signal
import socket
import struct
import sys
import threading

import nodes
from nodes import Cluster, isolated, now, sleep, until
from packets import frame

CONTROL, LIMIT = "--control" in sys.argv, 10_000


def site(root, prefixes, ingresses=(), detect="", actions="", replicas=3, **more):
    nodes.P = prefixes.__getitem__
    (root / "r.toml").write_text(
        f'version = 1\n[detect]\npps = {LIMIT}\n{detect}\n[actions]\njson_lines = "{root}/actions.jsonl"\n{actions}\n'
    )
    c = Cluster(root, replicas=replicas, prefixes=len(prefixes), options=f"--rules {root}/r.toml", **more)
    inputs = "".join(f'\n[[input]]\nreplicas = [{n}]\nsflow = "127.0.0.1:{6400 + n}"\n' for n in ingresses)
    c.file.write_text(c.file.read_text() + inputs)
    return c.up()


def get(c, what, r=0):
    return c.call(("replica", r), "/v1/" + what)[1]


def bans(c, r=0):
    return sorted(b["prefix"] for b in get(c, "bans", r)["bans"])


def spawn(work, *args):
    threading.Thread(target=work, args=args, daemon=True).start()


class Router:
    """Each tap (source, input, output) samples a flow's packets independently, at random. `cards` maps a source to the
    sub-agent that exports it. With `period`, each sub-agent sends what it has that often, at a phase of its own."""

    def __init__(self, ingress, rate=10, cards=None, period=0, has_clock=True):
        self.has_clock = has_clock
        self.to, self.rate, self.cards, self.period = ("127.0.0.1", 6400 + ingress), rate, cards or {}, period
        self.flows, self.numbers, self.mute, self.born = {}, {}, False, now() - 1000
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.flood("198.51.100.200", 500, (90, 90, 91))
        spawn(self.run)

    def flood(self, address, pps, *taps, name=None):
        self.flows[name or address] = (pps, frame(address, 50), taps or [(1, 1, 2)])

    def next(self, counter):
        self.numbers[counter] = self.numbers.get(counter, 0) + 1
        return self.numbers[counter]

    def sample(self, packet, tap):
        n, record = self.next(tap[0]), struct.pack("!4I", 1, len(packet) + 4, 4, len(packet)) + packet
        body = (
            struct.pack("!10I", n, tap[0], self.rate, n * self.rate % 2**32, 0, *tap[1:], 1, 1, len(record)) + record
        )
        return struct.pack("!II", 1, len(body)) + body

    def send(self, card, samples):
        uptime = int((now() - self.born) * 1000) if self.has_clock else 0
        for first in range(0, len(samples), 10):
            part = samples[first : first + 10]
            head = struct.pack("!7I", 5, 1, 0x0A090000 + self.to[1], card, self.next(("card", card)), uptime, len(part))
            self.mute or self.socket.sendto(head + b"".join(part), self.to)

    def run(self):
        held, due, last = {}, {}, now()
        while True:
            sleep(0.003)
            span, last = min(now() - last, 0.01), now()
            drawn = []
            for pps, packet, taps in list(self.flows.values()):
                for tap in taps:
                    at = 0
                    while pps and (at := at + random.expovariate(pps / self.rate)) < span:
                        drawn.append((at, packet, tap))
            for _, packet, tap in sorted(drawn):
                held.setdefault(self.cards.get(tap[0], 0), []).append(self.sample(packet, tap))
            for card in list(held):
                due.setdefault(card, (last // 1 + 1) + self.period * card / (1 + max(self.cards.values(), default=0)))
                if not self.period or last >= due[card]:
                    due[card] += self.period
                    self.send(card, held.pop(card))


VICTIM = "192.0.2.7"


def unbanned(c, router):
    router.flood(VICTIM, 5 * LIMIT)
    assert until(lambda: bans(c), 8)
    sleep(0.5)
    assert c.cli("unban", VICTIM)[0] == 0 and until(lambda: not bans(c), 2)
    sleep(2)


def flood_moves(root):
    c = site(root, ["192.0.2.0/24", "198.51.100.0/24"], [3, 4], replicas=5)
    first, other = Router(3, 40), Router(4, 40)
    sleep(3)
    unbanned(c, first)
    c.kill(("replica", 3))
    del first.flows[VICTIM]
    sleep(0 if CONTROL else 3)
    other.flood(VICTIM, 5 * LIMIT)
    banned = until(lambda: bans(c), 6)
    assert get(c, "alerts")["active"]
    print("BUG:" if banned else "ok:", "bans", bans(c))
    return int(banned)


def samples_lost_over_restart(root):
    c = site(root, ["192.0.2.0/24", "198.51.100.0/24"], [3], replicas=4)
    router, ingress = Router(3, 40), ("replica", 3)
    sleep(3)
    unbanned(c, router)
    router.mute = True
    sleep(4)
    if not CONTROL:
        c.kill(ingress, sig=15)
        c.start(ingress)
        assert c.ready(ingress)
    sleep(2)
    router.mute = False
    banned = until(lambda: bans(c), 6)
    assert get(c, "alerts")["active"]
    print("BUG:" if banned else "ok:", "bans", bans(c))
    return int(banned)


def routers_return_in_turn(root):
    c = site(root, ["192.0.2.0/24", "198.51.100.0/24"], [3, 4], replicas=5)
    routers = Router(3, 40), Router(4, 40)
    sleep(3)
    routers[1].flood(VICTIM, 5 * LIMIT)
    unbanned(c, routers[0])
    for router in routers:
        router.mute = True
        sleep(5)
    for router in reversed(routers) if CONTROL else routers:
        router.mute = False
        sleep(1)
    banned = until(lambda: bans(c), 6)
    assert get(c, "alerts")["active"]
    print("BUG:" if banned else "ok:", "bans", bans(c))
    return int(banned)


def bystander_stalls(root):
    c = site(root, ["192.0.2.0/24", "198.51.100.0/24"], [3, 4], replicas=5)
    carrier, other, bystander = Router(3, 40), Router(4, 10), ("replica", 4)
    other.flood("192.0.2.99", 2000)
    sleep(3)
    unbanned(c, carrier)
    del carrier.flows[VICTIM]
    CONTROL or c.signal(signal.SIGSTOP, bystander)
    sleep(1.5)
    c.signal(signal.SIGCONT, bystander)
    sleep(2.5)
    carrier.flood(VICTIM, 5 * LIMIT)
    banned = until(lambda: bans(c), 10)
    assert get(c, "alerts")["active"]
    print("ok:" if banned else "BUG:", "bans", bans(c))
    return int(not banned)


def new_sender_has_no_clock(root):
    c = site(root, ["192.0.2.0/24", "198.51.100.0/24"], [3], replicas=4)
    router = Router(3, 10, has_clock=CONTROL)
    router.flood(VICTIM, 0.2 * LIMIT)
    router.flood("192.0.2.99", 1.5 * LIMIT)  # It keeps the prefix's alert going.
    sleep(8)

    def is_banned():
        return VICTIM + "/32" in bans(c)

    assert c.cli("ban", VICTIM)[0] == 0 and until(is_banned, 2)
    assert c.cli("unban", VICTIM)[0] == 0 and until(lambda: not is_banned(), 2)
    sleep(4)
    router.flood(VICTIM, 8 * LIMIT)
    banned = until(is_banned, 30)
    assert get(c, "alerts")["active"]
    print("ok:" if banned else "BUG:", "bans", bans(c))
    return int(not banned)


isolated(globals()[sys.argv[1]])
