"""Promise: a saved update reaches the totals of every running subscriber (P1 in docs/promises.md).
Trigger: Take a backup, and grow a variable from 10 to 100 keys. Stop the cluster, and restore the backup. Start
the replicas before the witnesses. A client tries key 50 at replica 0 meanwhile, and again when all are ready. In
the control the client does not call early.
Result: The publish should get 404, or be read everywhere. It gets 200, and the other replicas answer 404 for the
key. Replica 0 goes on listing 100 keys, and the others 10.
"""

from nodes import isolated, sleep
from recovery_steps import do, fresh, library_cluster, put
from saving_steps import CONTROL, verdict


def main(root):
    c = library_cluster(root, 1)
    do(c, "backup", root / "backup")
    do(c, "variables", "grow", "v", "--keys", 100)
    sleep(1)
    c.stop()
    do(c, "restore", root / "backup")
    c.start(*c.nodes("switch", "replica"))
    sleep(1)
    assert CONTROL or put(c, 50, 1) == 503
    c.start(*c.nodes("witness"))
    assert c.ready()
    sleep(2)
    status = put(c, 50, 5)
    got = [fresh(c, "variable=v&keys=50", replica) for replica in range(2)]
    return verdict(status == 200 and got != [5, 5], f"expected a refusal or 5 at both replicas; got {status} and {got}")


isolated(main)
