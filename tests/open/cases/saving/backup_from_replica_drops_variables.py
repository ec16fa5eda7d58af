"""Promise (K1, K2): a backup has the totals and the added variables. With all three folders lost it is taken from a
running replica.
Trigger: a variable is added and used at one replica. All three folders are lost, and the manual's backup and restore
follow.
Result: the backup comes from a replica that never read the name, and says nothing of it. The program declares its
variable again,
and reads a fresh zero. With --control every replica has listed the variables once."""
import shutil
from ward import CONTROL, R, W, Ward, verdict
from nodes import isolated, sleep, until


def main(root):
    c = Ward(root, options="--topics 2", replicas=6).up()
    for attempt in range(3):  # The command may happen to choose the one replica that knows.
        name = f"errors{attempt}"
        assert c.declare(R[5], name, 64) == 200 and c.put(5, name, {7: (1500, 3)}) == 200, "set-up"
        for r in R[:6] * CONTROL:
            c.call(r, "/v1/variables")
        sleep(2)
        c.kill(*W[:3])
        code, text = c.cli("backup", root / name)
        print(text)
        if code:
            return verdict(False, "expected a backup from a replica; it was refused")
        for w in W[:3]:
            shutil.rmtree(c.folder(w)), c.start(w)
        assert (
            c.cli("restore", root / name)[0] == 0 and c.ready() and c.declare(R[5], name, 64) == 200
        ), "the restore failed"
        until(lambda: c.get(5, name, [7])[0], 5)
        if (got := c.get(5, name, [7]))[1] != {7: (1500, 3)}:
            break
    return verdict(
        got[1] == {7: (1500, 3)},
        (
            f"expected (1500, 3); got {got}, and the variables"
            f" {[v['name'] for v in c.call(R[5], '/v1/variables')[1]['variables']]}"
        ),
    )


isolated(main)
