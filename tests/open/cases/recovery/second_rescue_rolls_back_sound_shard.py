"""Promise: if only some shards have lost their folders, only those go back in a restore (docs/deploy.md).
Trigger: Shard 1 loses its folders, and is restored from a backup. It saves 100 more packets. Then shard 0 loses
its folders, and is restored from the same backup. In the control the first rescue uses another backup.
Result: Sound shard 1 should have 101 packets, and has a fresh 1. The command exits with 0. The dropped counts are
left only in before-restore-1.backup.
"""

from nodes import Cluster, isolated, sleep
from recovery_steps import HIGH, do, lose, save, total
from saving_steps import CONTROL, verdict


def main(root):
    c = Cluster(root, options="--shards 2").up()
    save(c, 1)
    do(c, "backup", root / "other")
    sleep(1.2)
    do(c, "backup", root / "backup")
    lose(c, 1)
    do(c, "restore", root / ("other" if CONTROL else "backup"))
    assert c.ready()
    save(c, 100)
    assert total(c, HIGH) == 101
    lose(c, 0)
    do(c, "restore", root / "backup", ok=False)
    got = total(c, HIGH)
    assert got is not None
    return verdict(got != 101, f"expected 101 packets in the sound shard, and got {got}")


isolated(main)
