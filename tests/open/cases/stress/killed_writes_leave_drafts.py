"""Promise (M1, H4): disk use is bounded, and an actor's history takes about 150 MiB.
Trigger: an actor is killed three times while its disk stalls in the rewrite of its history, which follows the first
attack of each run.
Result: each kill leaves a whole copy of the history, which no later run removes. With --control the disk is sound."""
import signal
from strain import CONTROL, HUNG, R, Router, SOUND, Site, host, verdict
from nodes import isolated


def main(root):
    c = Site(root, listeners=(2,)).may_fall_sick(R[0]).up()
    router, folder = Router(to=[2]), c.folder(R[0])
    router.idle(1)
    for i in range(3):
        CONTROL or c.disk(R[0], HUNG)
        router.flood([host(5 + i)], 3)
        c.kill(R[0])
        c.disk(R[0], SOUND)
        router.idle(4)
        c.start(R[0])
        assert c.ready(R[0], seconds=30), "not ready"
    router.flood([host(9)], 3)
    router.idle(5)
    c.kill(R[0], sig=signal.SIGTERM)
    left = {f.name: f.stat().st_size for f in folder.glob("attacks?*")}
    return verdict(len(left) <= 1, f"expected at most one draft of the history after a sound run; got {left}")


isolated(main)
