"""P1: what a router sends while nothing can be saved enters the totals later.

Trigger: all three witnesses lose their folders, and a router goes on sending for 10 s. The operator takes a backup from
a replica, and restores it.
Result: the packets that came after the replica's grant had lapsed are in no total. Its log gives their number.
With --control the witnesses keep their folders, and there is no restore.
"""
import re
import shutil

from flowrig import COLLECTOR, CONTROL, ROUTER, TO, Router, ticks
from nodes import Cluster, P, isolated, sleep, until

INGRESS, PREFIX = ("replica", 0), P(0)


def main(root):
    c = Cluster(root)
    listener = '\n[[input]]\nipfix = "%s:%d"\nreplicas = [0]\n' % COLLECTOR
    c.file.write_text(c.file.read_text() + listener + ROUTER + "owner = 0\nsampling = 1\n")
    c.up()
    router = Router()

    def send(seconds):
        for turn in ticks(seconds):
            router.templates()
            router.flow(10, {TO: PREFIX.replace("0/24", "7")})
        sleep(1)
        return 10 * (turn + 1)

    def total():
        fresh, totals = c.read(1, [PREFIX])
        return totals[PREFIX][1] if fresh else None

    sleep(2)
    sent = send(1)
    assert until(lambda: total() == sent, 10), "the router is not counted"
    witnesses = c.nodes("witness")
    c.kill(*witnesses)
    sent += send(10)
    if not CONTROL:
        for witness in witnesses:
            shutil.rmtree(c.folder(witness))
        assert c.cli("backup", root / "backup")[0] == 0
    c.start(*witnesses)
    if not CONTROL:
        code, text = c.cli("restore", root / "backup")
        assert code == 0, text
    until(lambda: total() == sent, 10)
    got = total()
    assert got is not None, "the cluster did not return"
    logged = re.findall(r"leaving out (\d+) packets", c.log(INGRESS, 100))
    print("BUG:" if got != sent else "ok:", f"expected {sent} packets; got {got}, and the log leaves out {logged}")
    return int(got != sent)


isolated(main)
