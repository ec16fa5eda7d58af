"""P10, and the advice of `accept-loss`: two hosts are lost, each with a witness and a replica, and are rebuilt with
empty folders. The operator runs `accept-loss`, and then restarts "every replica and aggregator that has run since
before the loss", as it says. The two rebuilt replicas must become ready. --control starts those two only after
`accept-loss`."""
import shutil

from nodes import Cluster, P, isolated, sleep
from saving_steps import CONTROL, save, verdict


def main(root):
    c = Cluster(root, 4).up()
    save(c, 0, 10)
    witnesses, rebuilt, old = c.nodes("witness")[:2], c.nodes("replica")[:2], c.nodes("replica")[2:]
    c.kill(*witnesses, *rebuilt)
    for n in witnesses + rebuilt:
        shutil.rmtree(c.folder(n), ignore_errors=True)
    c.start(*witnesses, *([] if CONTROL else rebuilt))
    sleep(2)
    code, text = c.cli("accept-loss")
    print(text)
    assert code == 0 and c.ready(*c.nodes("witness"))
    c.kill(*old)
    c.start(*old, *(rebuilt if CONTROL else []))
    assert c.ready(*old)
    ok = c.ready(*rebuilt, seconds=20)
    print(*c.status(rebuilt[0])["problems"], sep="\n")
    return verdict(
        not ok,
        f"the rebuilt replicas are {'ready' if ok else 'not ready after 20 s'}; a publish there gives "
        f"{c.publish(0, {P(1): (1, 1)})}",
    )


isolated(main)
