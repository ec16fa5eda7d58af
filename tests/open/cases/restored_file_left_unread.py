"""Release 0.5.1 leaves the file `restored` in its folders. The first witness of a rolling upgrade then exits."""

from nodes import Cluster, P, isolated


def main(root):
    cluster = Cluster(root).up()
    first, *_ = witnesses = cluster.nodes("witness")
    assert cluster.publish(0, {P(0): (1, 1)}) == 200
    for witness in witnesses:
        (cluster.folder(witness) / "restored").write_text("monday\n")
    cluster.kill(first, sig=15)
    cluster.start(first)
    ready = cluster.ready(seconds=10)
    print(cluster.log(first, 1))
    return int(not ready)


isolated(main)
