"""Promise: the shards that a restore leaves alone keep all that they have saved (docs/deploy.md).
Trigger: after a backup, a variable grows and gets 7 packets at key 50, in shard 1. All nodes stop, and shard 0 loses
its folders. The witnesses start, the backup is restored, and the replicas start. In the control they start first.
Result: key 50 gets 404."""

import shutil

from nodes import isolated, sleep, until
from recovery_steps import do, fresh, library_cluster, put, witnesses
from saving_steps import CONTROL, verdict


def main(root):
    c = library_cluster(root, 2)
    do(c, "backup", root / "backup")
    do(c, "variables", "grow", "v", "--keys", 100)
    assert until(lambda: put(c, 50, 7) == 200, 5), "the count was not saved"
    c.stop()
    for witness in witnesses(0):
        shutil.rmtree(c.folder(witness))
    c.start(*(c.nodes() if CONTROL else c.nodes("switch", "witness")))
    sleep(2)
    code = do(c, "restore", root / "backup", ok=False)[0]
    if not CONTROL:
        c.start(*c.nodes("replica"))
    if code != 0:
        sleep(2)
        do(c, "restore", root / "backup")
    assert c.ready()
    got = fresh(c, "variable=v&keys=50")
    return verdict(got != 7, f"expected 7 packets at a key of the sound shard, and got {got}")


isolated(main)
