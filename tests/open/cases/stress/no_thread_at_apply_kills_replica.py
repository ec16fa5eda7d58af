"""Promise (Y2, Y3): a change that a running node cannot take is refused whole, and inputs and actors change with no
restart.
Trigger: other processes of the replica's user have used up its limit on tasks. Meanwhile `apply` makes it an actor,
or with
`input` gives it its first listener.
Result: the replica dies. With --control the user has tasks left."""
import subprocess
import sys
from strain import CONTROL, R, Site, verdict
from nodes import isolated, sleep, until


def main(root):
    c = Site(root, replicas=4, actions="actors = [0, 1]").unprivileged(R[3])
    c.before[R[3]] = ["prlimit", "--nproc=200", *c.as_user]
    c.up()
    for _ in range(0 if CONTROL else 200):
        c.children.append(subprocess.Popen([*c.as_user, "sleep", "170"]))
    sleep(2)
    assert c.alive(R[3]), "it died before the change"
    if "input" in sys.argv:
        c.file.write_text(c.file.read_text() + '\n[[input]]\nreplicas = [3]\nsflow = "127.0.0.1:6346"\n')
    else:
        c.set_rules("actors = [0, 1, 3]")
    print(c.cli("apply")[1][-150:])
    died = until(lambda: not c.alive(R[3]), 10)
    return verdict(
        not died,
        f"expected the replica to run on; got the status {c.procs[R[3]].poll()}, after {c.log(R[3], 2)[-150:]!r}",
    )


isolated(main)
