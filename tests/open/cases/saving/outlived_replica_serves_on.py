"""Promise (F4, S3, K4): stale totals are a lower bound, and no update passes between histories.
Trigger: a replica is paused during a restore, so the command cannot reach it. It then goes on, and learns that the
witnesses refuse it.
Result: it stays ready, and serves the abandoned history's totals, which are higher than the cluster's. With
--control it is not paused."""
import signal
from ward import CONTROL, R, Ward, verdict
from nodes import P, isolated, sleep, until


def main(root):
    c = Ward(root).up()
    assert (
        c.publish(0, {P(1): (100, 1)}) == 200
        and c.cli("backup", root / "backup")[0] == 0
        and c.publish(0, {P(1): (900, 9)}) == 200
    ), "set-up"
    sleep(0.5)
    CONTROL or c.signal(signal.SIGSTOP, R[2])
    assert c.cli("restore", root / "backup", timeout=120)[0] == 0, "the restore failed"
    c.signal(signal.SIGCONT, R[2])
    assert until(lambda: c.read(0, [P(1)]) == (True, {P(1): (100, 1)}), 10), "the cluster lacks the backup's totals"
    sleep(10)
    fresh, got = c.read(2, [P(1)])
    print(c.problems(R[2]))
    return verdict(
        fresh is None or got == {P(1): (100, 1)},
        f"expected a refusal or (100, 1); got {got}, with /readyz {c.call(R[2], '/readyz')[0]}",
    )


isolated(main)
