"""Retires replica 3 while it has counts that shard 1 cannot save."""

import socket

from nodes import Cluster, sleep, until
from packets import frame, sflow
from recovery_steps import HIGH, do, total, witnesses

INPUT = '\n[[input]]\nreplicas = [3]\nsflow = "127.0.0.1:6343"\nexporter_hold_ms = 0\n'
RETIRED, DOWN = ("replica", 3), witnesses(1)[1:]


def send(numbers):
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as router:
        for number in numbers:
            router.sendto(sflow(number, 10, frame(HIGH.replace("0/24", "7"), 100)), ("127.0.0.1", 6343))
            sleep(0.01)


def begin(root):
    c = Cluster(root, replicas=4, options="--shards 2 --spare-keys 0")
    c.file.write_text(c.file.read_text() + INPUT)
    c.up()
    send(range(1, 11))
    assert until(lambda: total(c, HIGH) == 100, 10), "the first samples were not counted"
    return c


def retire(c, samples=1):
    c.kill(*DOWN)
    send(range(11, 11 + samples))
    do(c, "ingress", "retire", 3, "--no-reload")
    return do(c, "apply", ok=False)[0]
