"""Promise: if only some shards have lost their folders, only those go back in a restore (docs/deploy.md). A witness
on the command's host may be stopped.
Trigger: Take a backup, save 100 more packets, and stop the cluster. The folders of shard 1 lose their logs, and
their checkpoints are cut short. Restore the backup, and start all nodes. In the control the witnesses are started
before the restore.
Result: Sound shard 0 should have 101 packets, and has a fresh 1.
"""
import os

from nodes import Cluster, isolated, sleep
from recovery_steps import LOW, do, save, total, witnesses
from saving_steps import CONTROL, verdict


def main(root):
    c = Cluster(root, options="--shards 2").up()
    save(c, 1)
    do(c, "backup", root / "backup")
    save(c, 100)
    c.stop()
    for witness in witnesses(1):
        for file in c.folder(witness).iterdir():
            if file.name == "checkpoint":
                os.truncate(file, file.stat().st_size - 10)
            else:
                file.unlink()
    if CONTROL:
        c.start(*c.nodes())
        sleep(2)
    do(c, "restore", root / "backup", ok=False)
    if not CONTROL:
        c.start(*c.nodes())
    got = total(c, LOW)
    assert got is not None
    return verdict(got != 101, f"expected 101 packets in the sound shard, and got {got}")


isolated(main)
