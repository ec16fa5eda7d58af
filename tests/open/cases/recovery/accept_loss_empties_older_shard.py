"""Promise: of several shards, only those named with `--shard` give anything up (docs/cli.md). Releases with one wire
format work together (docs/deploy.md).
Trigger: The nodes run release 0.9.0, with two shards. Shard 1 loses its folders, and the replicas restart. Run the
new `accept-loss` with no shard. In the control the nodes run the new release.
Result: The shard should go on waiting. The command exits with 1 and says "nothing was changed", but the shard has
begun anew, and a saved total of 100 is a fresh 0.
"""

from nodes import BIN, Cluster, isolated, sleep
from recovery_steps import HIGH, do, last_release, lose, save, total
from saving_steps import CONTROL, verdict


def main(root):
    c = Cluster(root, options="--shards 2", binary=BIN if CONTROL else last_release()).up()
    save(c, 100)
    c.kill(*c.nodes("replica"))
    lose(c, 1)
    c.start(*c.nodes("replica"))
    sleep(3)
    c.binary = BIN
    code, _ = do(c, "accept-loss", ok=False)
    got = total(c, HIGH)
    return verdict(
        got is not None, f"expected the shard to wait; the command gave {code}, and the fresh total is {got}"
    )


isolated(main)
