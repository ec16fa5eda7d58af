"""P10: two hosts lose their witnesses' disks and come back, with their replicas. The operator runs `accept-loss`,
and does what it prints: restarts the replica that has run since before the loss. All must then become ready. With
--control every replica is restarted."""
import shutil

from nodes import Cluster, P, isolated, sleep, until
from operator_steps import CONTROL, save, verdict


def main(root):
    c = Cluster(root, 3, 100).up()
    save(c, 0, {P(1): (100, 1)})
    lost = [node for node in c.nodes("witness", "replica") if node[1] < 2]
    c.kill(*lost)
    for node in lost:
        shutil.rmtree(c.folder(node), ignore_errors=True)
    c.start(*lost)
    assert until(lambda: "accept-loss" in c.cli("status")[1], 15)
    sleep(2)
    code, text = c.cli("accept-loss")
    print(text.splitlines()[-1])
    assert code == 0 and c.ready(*c.nodes("witness"), seconds=20)
    again = c.nodes("replica") if CONTROL or "since before the loss" not in text else [("replica", 2)]
    c.kill(*again)
    c.start(*again)
    c.ready(seconds=20)
    stuck = [node for node in c.nodes() if c.call(node, "/readyz")[0] != 200]
    return verdict(stuck, f"20 s later, these are not ready: {stuck}")


isolated(main)
