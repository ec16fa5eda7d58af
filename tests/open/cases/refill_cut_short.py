"""The witnesses are killed after `accept-loss`, between writing the new identity and the first checkpoint. A second
`accept-loss` refills nothing, though every replica still runs.
With --control, they are killed a second after the command."""
import shutil
import sys

from nodes import Cluster, P, isolated, now, sleep

CONTROL = "--control" in sys.argv


def main(root):
    c = Cluster(root).up()
    witnesses, holders = c.nodes("witness"), c.nodes("aggregator", "replica")
    assert c.publish(0, {P(0): (7, 7)}) == 200
    for node in holders:  # As in any cluster of some age.
        c.kill(node, sig=15)
        c.start(node)
        assert c.ready()
    sleep(1.5)
    c.kill(*witnesses)
    for witness in witnesses:
        shutil.rmtree(c.folder(witness))
    c.start(*witnesses)
    sleep(3)
    promise = [p[p.find("That first") :] for p in c.status(witnesses[0])["problems"] if "That first" in p]
    print("status:", promise, "replica 1 holds", c.read(1, [P(0)], local=True))
    assert c.cli("accept-loss")[0] == 0
    end = now() + (1 if CONTROL else 10)
    while now() < end and not any(f.stat().st_size for w in witnesses for f in c.folder(w).glob("log-*")):
        pass
    c.kill(*witnesses)
    print([[f.name for f in c.folder(w).iterdir()] for w in witnesses])
    assert not any((c.folder(w) / "checkpoint").exists() for w in witnesses), "the kill came late"
    c.start(*witnesses)
    if not c.ready(*witnesses, seconds=4):
        assert c.cli("accept-loss")[0] == 0
    assert c.ready(*witnesses)
    c.kill(*holders)
    c.start(*holders)
    assert c.ready()
    sleep(1)
    fresh, totals = c.read(0, [P(0)])
    assert fresh is not None
    print(f"7 were saved, and the total is {totals}, fresh: {fresh}")
    return int(bool(promise) and totals[P(0)] != (7, 7))


isolated(main)
