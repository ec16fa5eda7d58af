"""Promise (R11): `accept-loss` is refused only while a running node holds totals that `backup` can save.
Trigger: the replicas take sums, and each lists one of two topics. All three folders are lost.
Result: `accept-loss` is refused and `status` says to run `backup`, which is refused too. With --control the replicas
list no topics."""
import shutil
from ward import CONTROL, W, Ward, verdict
from nodes import P, isolated, sleep, until


def main(root):
    c = Ward(root, options="--topics 2", sums=[0, 1, 2], topics={} if CONTROL else {0: [0], 1: [1], 2: [0]}).up()
    assert c.publish(0, {P(1): (1500, 1)}) == 200, "set-up"
    sleep(2)
    c.kill(*W[:3])
    for w in W[:3]:
        shutil.rmtree(c.folder(w)), c.start(w)
    assert until(lambda: "folders" in str(c.problems(W[0])), 15), "the witnesses report no loss"
    sleep(3)
    codes = c.cli("backup", root / "backup")[0], c.cli("accept-loss")[0]
    return verdict(0 in codes, f"expected backup or accept-loss to work; they exit with {codes}")


isolated(main)
