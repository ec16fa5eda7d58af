"""A replica that takes sums is read just before the aggregator and two witnesses die.

It fetches the whole tail, but refuses every read of that prefix until they return.
"""

from nodes import Cluster, P, isolated, sleep


def main(root):
    cluster = Cluster(root, replicas=2, aggregators=1)
    head, first, second = cluster.file.read_text().replace('takes = "sums"\n', "").split("[[replica]]\n")
    cluster.file.write_text(f'{head}[[replica]]\n{first}[[replica]]\ntakes = "sums"\n{second}')
    cluster.up()
    dead = [("aggregator", 0), ("witness", 1), ("witness", 2)]
    for _ in range(4):
        assert cluster.publish(0, {P(0): (1, 1)}) == 200
        cluster.read(1, [P(0)])
        assert cluster.publish(0, {P(0): (1, 1)}) == 200
        cluster.kill(*dead)
        sleep(3)
        totals = [cluster.read(replica, [P(0)], local=True)[1] for replica in (0, 1)]
        print(totals)
        if totals[0] != totals[1]:
            return 1
        cluster.start(*dead)
        assert cluster.ready()
        sleep(1)
    return 0


isolated(main)
