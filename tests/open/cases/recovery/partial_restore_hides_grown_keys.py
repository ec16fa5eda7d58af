"""Promise: the shards that a restore leaves alone keep all that they have saved, as the command says
(docs/deploy.md).
Trigger: With two shards, take a backup. Grow a variable from 10 to 100 keys, and save 7 packets at key 50, which
is in shard 1. Shard 0 loses its folders, and is restored. In the control the backup is taken after the growth.
Result: Key 50 should have 7 packets. Replicas answer 404, until the variable is grown again, and nothing says to
do so.
"""

from nodes import isolated
from recovery_steps import do, fresh, library_cluster, lose, put
from saving_steps import CONTROL, verdict


def main(root):
    c = library_cluster(root, 2)
    steps = [("backup", root / "backup"), ("variables", "grow", "v", "--keys", 100)]
    for step in reversed(steps) if CONTROL else steps:
        do(c, *step)
    assert put(c, 50, 7) == 200
    lose(c, 0)
    do(c, "restore", root / "backup")
    assert c.ready()
    got = fresh(c, "variable=v&keys=50")
    return verdict(got != 7, f"expected 7 packets at a key of the sound shard, and got {got}")


isolated(main)
