"""A replica misses a restore, and is refused. Its flood at one prefix gets the idle one flagged that took the key."""

import shutil
import signal
import socket

from nodes import Cluster, P, isolated, now, sleep, until
from packets import frame, sflow

FLOODED, IDLE = "198.51.100.0/24", "203.0.113.0/24"
ABSENT = ("replica", 2)


def add(cluster, prefix):
    cluster.cli("prefixes", "add", prefix)
    assert until(lambda: cluster.publish(0, {prefix: (1, 1)}) == 200, 10)


def flood():
    """100,000 packets a second, for 5 s."""
    start = now()
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as router:
        for number in range(1, 5000):
            sleep(max(0, start + number / 1000 - now()))
            router.sendto(sflow(number, 100, frame("198.51.100.1", 64)), ("127.0.0.1", 6343))


def main(root):
    cluster = Cluster(root).up()
    home, witnesses = cluster.file.parent, cluster.nodes("witness")
    others = [node for node in cluster.nodes() if node != ABSENT]
    assert cluster.publish(0, {P(0): (1, 1)}) == 200
    cluster.stop()
    (home / "rules.toml").write_text("version = 1\n[detect]\npps = 20000\n")
    for folder in (home, root / "d"):
        shutil.copytree(folder, root / "backup" / folder.name)
    add(cluster.up(), FLOODED)
    cluster.kill(ABSENT, sig=signal.SIGTERM)
    own = shutil.copytree(home, root / "own") / "cluster.toml"
    own.write_text(own.read_text() + '\n[[input]]\nsflow = "127.0.0.1:6343"\nexporters = ["127.0.0.0/8"]\n')
    cluster.start(ABSENT, file=own)
    assert cluster.ready()

    cluster.signal(signal.SIGSTOP, ABSENT)
    cluster.kill(*others)
    shutil.rmtree(home)
    shutil.copytree(root / "backup/c", home)
    for folder in map(cluster.folder, witnesses):
        shutil.rmtree(folder)
        shutil.copytree(root / "backup/d" / folder.name, folder)
        (folder / "restored").write_text("monday\n")
    cluster.start(*others)
    assert cluster.ready(*others)
    add(cluster, IDLE)
    cluster.signal(signal.SIGCONT, ABSENT)
    sleep(3)

    flood()
    alerts = cluster.call(("replica", 1), "/v1/alerts")[1]
    print(alerts)
    return int(IDLE in str(alerts))


isolated(main)
