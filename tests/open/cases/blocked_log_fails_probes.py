"""A replica's standard error is a pipe whose reader has stalled, as a hung log collector's is. Its probes and
metrics must go on."""
import os
import subprocess

from nodes import Cluster, P, isolated, sleep


def main(root):
    c, n = Cluster(root, 3, 100), ("replica", 0)
    out, into = os.pipe()
    c.start(*[x for x in c.nodes() if x != n])
    c.procs[n] = subprocess.Popen([c.binary, "replica", "--cluster", c.file, "--id", "0"], stderr=into)
    c.children.append(c.procs[n])
    assert c.ready(seconds=20)
    sleep(1)
    os.read(out, 65536), os.write(into, bytes(65536))
    c.kill(("switch", 1))  # Gives it one line to log.
    sleep(4)
    assert c.publish(0, {P(1): (1, 1)}) == 200 and c.read(0, [P(1)])[1] == {P(1): (1, 1)}
    codes = {path: c.call(n, path)[0] for path in ("/healthz", "/readyz", "/metrics")}
    print(f"the replica saves and answers, and gives {codes}")
    return int(set(codes.values()) != {200})


isolated(main)
