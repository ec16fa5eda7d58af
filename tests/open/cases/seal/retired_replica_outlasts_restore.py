"""Promise: a retired replica stops, and `restore` names the replicas that it could not reach (docs/deploy.md).
Trigger: a replica is retired while shard 1 is down. The shard has lost its folders, and is restored. In the control
its witnesses return with their own.
Result: `restore` neither tells nor names the replica, which runs on though it can never save."""

from nodes import isolated, until
from recovery_steps import do, lose
from retiring import DOWN, RETIRED, begin, retire
from saving_steps import CONTROL, verdict


def main(root):
    c = begin(root)
    do(c, "backup", root / "backup")
    if retire(c) != 0:
        return verdict(False, "apply has refused")
    if CONTROL:
        c.start(*DOWN)
    else:
        lose(c, 1)
        if "No answer came from replica 3" in do(c, "restore", root / "backup")[1]:
            return verdict(False, "restore has named the replica")
    stops = until(lambda: c.procs[RETIRED].poll() is not None, 35)
    return verdict(not stops, f"expected the retired replica to stop within 35 s; it {'did' if stops else 'runs on'}")


isolated(main)
