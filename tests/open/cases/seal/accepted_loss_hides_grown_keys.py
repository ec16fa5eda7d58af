"""Promise: `accept-loss --shard N` gives up the data of that shard only (docs/deploy.md).
Trigger: a variable grows and gets 7 packets at key 50, in shard 1. The replicas stop, shard 0 loses its folders, and
that loss is accepted. The control uses key 9, which shard 1 had from the start.
Result: key 50 gets 404."""

import signal

from nodes import isolated, sleep, until
from recovery_steps import do, fresh, library_cluster, lose, put, witnesses
from saving_steps import CONTROL, verdict


def main(root):
    c, key = library_cluster(root, 2), 9 if CONTROL else 50
    do(c, "variables", "grow", "v", "--keys", 100)
    assert until(lambda: put(c, key, 7) == 200, 5), "the count was not saved"
    sleep(2)
    c.kill(*c.nodes("replica"), sig=signal.SIGTERM)
    lose(c, 0)
    if do(c, "accept-loss", "--shard", 0, ok=False)[0] != 0:
        do(c, "accept-loss")  # Release 0.9.0 has no --shard.
    assert c.ready(*witnesses(0))
    c.start(*c.nodes("replica"))
    assert c.ready()
    got = fresh(c, f"variable=v&keys={key}")
    do(c, "status", ok=False)
    return verdict(got != 7, f"expected 7 packets at a key of the sound shard, and got {got}")


isolated(main)
