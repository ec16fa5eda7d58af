"""Witnesses start without their disks after a power cut, and the cluster answers with too small a total.

copied_tickets: `found` is run from a copy of the cluster's folder that was made before the first start.
stopped_for_the_mount: two witnesses once ran on their bare mount points, and were stopped before the mount.
"""

import shutil
import sys

from nodes import Cluster, P, isolated, sh, sleep


def copied_tickets(root):
    sh("ip address add 198.18.0.1/32 dev lo")
    cluster = Cluster(root)
    cluster.file.write_text(cluster.file.read_text().replace('address = "127.0.0.1:', 'address = "198.18.0.1:'))
    copy = shutil.copytree(cluster.file.parent, root / "copy")
    cluster.start(*cluster.nodes())
    assert cluster.cli("found")[0] == 0 and cluster.ready()
    assert cluster.publish(0, {P(0): (7, 7)}) == 200
    cluster.kill(*cluster.nodes())
    (root / "d").rename(root / "disks")
    cluster.start(*cluster.nodes())
    cluster.cli("found", file=copy / "cluster.toml")
    return cluster


def stopped_for_the_mount(root):
    cluster = Cluster(root).up()
    late = cluster.nodes("witness")[:2]
    for witness in late:
        folder, disk = cluster.folder(witness), root / f"disk-{witness[1]}"
        cluster.kill(witness)
        folder.rename(disk)
        cluster.start(witness)
        assert cluster.ready()
        cluster.kill(witness)
        sh(f"mount --bind {disk} {folder}")
        cluster.start(witness)
        assert cluster.ready()
    sleep(1)
    assert cluster.publish(0, {P(0): (7, 7)}) == 200
    cluster.kill(*cluster.nodes())
    for witness in late:
        sh(f"umount {cluster.folder(witness)}")
    cluster.folder(("witness", 2)).rename(root / "disk-2")
    cluster.start(*cluster.nodes())
    return cluster


def main(root):
    cluster = globals()[sys.argv[1]](root)
    cluster.ready(seconds=5)
    sleep(1)
    fresh, totals = cluster.read(0, [P(0)])
    print(f"7 were saved, and the answer is {fresh}, {totals}")
    return int(bool(fresh) and totals[P(0)] != (7, 7))


isolated(main)
