"""All three witnesses lose their folders while every replica runs, and `accept-loss` gets the totals from those."""
import shutil

from nodes import Cluster, P, isolated, until


def main(root):
    cluster = Cluster(root).up()
    witnesses, replicas = cluster.nodes("witness"), cluster.nodes("replica")
    assert cluster.publish(0, {P(0): (7, 7)}) == 200
    cluster.kill(*witnesses)
    for witness in witnesses:
        shutil.rmtree(cluster.folder(witness))
    cluster.start(*witnesses)
    if not cluster.ready(*witnesses, seconds=5):
        assert until(lambda: cluster.cli("accept-loss")[0] == 0, 10)
        assert cluster.ready(*witnesses)
    cluster.kill(*replicas)
    cluster.start(*replicas)
    assert cluster.ready()
    fresh, totals = cluster.read(0, [P(0)])
    assert fresh is not None
    print(f"7 were saved, and the total is {totals}")
    return int(totals[P(0)] != (7, 7))


isolated(main)
