"""Promise (H4): an actor keeps the last 10,000 attacks and their packets in its folder.
Trigger: the actor cannot read the file `attacks` during one start, as after root has copied it there with mode 0600.
Result: it reports nothing, deletes every file of packets, and writes the next attack over the whole history.
With --control the file can be read."""
import signal
from strain import CONTROL, R, Router, Site, host, verdict
from nodes import isolated, sh


def main(root):
    c = Site(root, actions="actors = [0]").unprivileged(R[0]).up()
    router, file = Router(), c.folder(R[0]) / "attacks"
    router.idle(1)
    router.flood([host(i) for i in range(1, 6)], 2)
    router.idle(4)
    c.kill(R[0], sig=signal.SIGTERM)
    stored = set((c.folder(R[0]) / "packets").iterdir())
    assert stored, "no packets were stored"
    CONTROL or sh(f"chown 0 {file}; chmod 600 {file}")
    c.start(R[0])
    print("ready:", c.ready(R[0]), "problems:", c.problems(R[0]))
    router.idle(1)
    router.flood([host(9)], 1)
    c.kill(R[0], sig=signal.SIGTERM)
    sh(f"chown {c.user} {file}")
    c.start(R[0])
    assert c.ready(R[0]), "not ready"
    old = {a["victim"] for a in c.attacks()} & {host(i) for i in range(1, 6)}
    left = [f for f in stored if f.exists()]
    return verdict(
        len(old) == 5 and len(left) == len(stored),
        f"expected the 5 earlier attacks and {len(stored)} files of packets; got {len(old)} and {len(left)}",
    )


isolated(main)
