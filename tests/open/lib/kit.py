"""Cuts, a tap on loopback, and a delay line."""
import os
import subprocess
from nodes import now, sh
import collections
import multiprocessing as mp
import socket
import threading


class Net:
    """Overlapping silent cuts and losses, by nft."""

    def __init__(self):
        sh("nft add table ip t; nft add chain ip t i '{ type filter hook input priority 0; }'")
        self.rules, self.lock = {}, threading.Lock()

    def set(self, name, rules):
        with self.lock:
            self.rules[name] = rules
            text = "flush chain ip t i\n" + "".join(
                f"add rule ip t i {r} drop\n" for rs in self.rules.values() for r in rs
            )
            subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def wire(name):
    sh(
        f"ip link add {name} mtu 65000 gso_max_segs 1 type veth peer name {name}f mtu 65000; ip link set {name} up; ip"
        f" link set {name}f up;tc qdisc add dev lo ingress 2>/dev/null; true"
    )
    s = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x800))
    s.setsockopt(socket.SOL_SOCKET, 33, 64 << 20)
    s.bind((name + "f", 0x800))
    return s


def divert(name, match, how="redirect", prio=1):
    """Only first-hand UDP datagrams, whose TTL is 64."""
    sh(
        f"tc filter add dev lo ingress protocol ip prio {prio} u32 match ip protocol 17 0xff match u8 64 0xff at 8"
        f" {match} action mirred egress {how} dev {name}"
    )


class Injector:
    def __init__(self):
        self.s = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)

    def send(self, p):
        assert p[16] == 127
        self.s.sendto(p[:8] + b"\x3f" + p[9:26] + b"\0\0" + p[28:], ("127.0.0.1", 0))


def delay_line(name, delay, seconds, copies=1):
    """`delay` is a shared value, in seconds."""
    s = wire(name)

    def run():
        import select

        out, q, end = Injector(), collections.deque(), now() + seconds
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(2))
        while now() < end:
            if select.select([s], [], [], max(0, q[0][0] - now()) if q else 0.1)[0]:
                q.append((now() + delay.value, s.recv(65536)))
            while q and q[0][0] <= now():
                p = q.popleft()[1]
                for _ in range(copies):
                    out.send(p)

    mp.Process(target=run, daemon=True).start()
