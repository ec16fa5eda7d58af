"""O13 (docs/operations.md): a witness with an empty folder catches up from the others. S1: one failure stops nothing.

Each witness may have 1 GiB of data. A variable grows for as long as the cluster accepts that, and each key gets a large
count. All witnesses restart, and then witness 0 starts with an empty folder. The other two run out of memory while they
serve it, and exit. With --control only the last keys get a count.
"""
import shutil
import sys

from full_variable_has_no_backup import CAP, filled_cluster
from nodes import P, isolated, until
from saving_steps import verdict


def main(root):
    c, keys = filled_cluster(root, 1 << 61)
    witnesses = c.nodes("witness")
    c.kill(*witnesses)
    c.start(*witnesses, before=CAP)
    assert c.ready(*witnesses, seconds=20), "the witnesses did not restart"
    c.kill(witnesses[0])
    shutil.rmtree(c.folder(witnesses[0]))
    c.start(witnesses[0], before=CAP)

    def ended():
        return [w[1] for w in witnesses if c.procs[w].poll() is not None]

    assert until(lambda: ended() or c.ready(*witnesses, seconds=0), 30), "witness 0 is neither ready nor ended"
    publish = c.publish(0, {P(1): (1, 1)})
    return verdict(ended(), f"expected a refill of {keys} keys; witnesses {ended()} ended, and a publish got {publish}")


if __name__ == "__main__":
    sys.exit(isolated(main))
