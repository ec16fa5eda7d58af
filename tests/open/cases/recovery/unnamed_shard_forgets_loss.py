"""Promise: old folders give the saved totals or a refusal, and only a shard that is named gives anything up
(docs/cli.md, docs/shards.md).
Trigger: Reshard old folders into two shards, with the replicas' folders elsewhere. Both shards wait, as they
should. Run `accept-loss --shard 0`. Then restart all nodes. In the control no loss is accepted.
Result: Shard 1 should still wait. It is ready, and gives a fresh 1 where 101 packets were saved.
"""
import os
import shutil

from nodes import Cluster, isolated, sleep
from recovery_steps import HIGH, LOW, do, save, total, witnesses
from saving_steps import CONTROL, verdict


def main(root):
    c = Cluster(root, options="--spare-keys 2").up()
    save(c, 1)
    c.stop()
    folders = [c.folder(witness) for witness in witnesses(0)]
    for folder in folders:
        shutil.copytree(folder, f"{folder}.old")
    c.up()
    save(c, 100)
    sleep(1.5)
    c.stop()
    for folder in folders:
        shutil.rmtree(folder)
        os.rename(f"{folder}.old", folder)
    # The replicas are on other hosts.
    folders = [c.folder(replica) for replica in c.nodes("replica")]
    for folder in folders:
        os.rename(folder, f"{folder}.away")
    do(c, "reshard", "--shards", 2)
    for folder in folders:
        os.rename(f"{folder}.away", folder)
    c.load()
    c.start(*c.nodes())
    assert total(c, HIGH) is None
    if not CONTROL:
        do(c, "accept-loss", "--shard", 0)
        assert total(c, LOW) == 1
    assert total(c, HIGH) is None
    c.kill(*c.nodes())
    c.start(*c.nodes())
    got = total(c, HIGH)
    return verdict(got not in (None, 101), f"expected 101 packets or no fresh answer from shard 1, and got {got}")


isolated(main)
