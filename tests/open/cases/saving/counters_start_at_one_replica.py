"""Promise (S2, V1): a saved update reaches every total, and nodes that would mix up totals refuse each other.
Trigger: a cluster has `counters_start = 1000000`. One replica restarts from a cluster file that has the default, 0.
Result: it is ready, and its publishes do not count. With --control it has the cluster's file."""
import collections
import signal
from ward import CONTROL, R, Ward, verdict
from nodes import P, isolated, sleep, until


def main(root):
    c = Ward(root)
    c.tune(counters_start=1_000_000)
    c.up()
    c.tune(other := c.file.with_name("other.toml"), counters_start=1_000_000 * CONTROL)
    c.kill(R[2], sig=signal.SIGTERM), c.start(R[2], file=other)
    if not c.ready(R[2], seconds=15):
        assert not CONTROL, "the replica does not start"
        return verdict(True, "the replica is refused")
    codes = collections.Counter(c.publish(2, {P(1): (100, 1)}) for _ in range(5))
    sleep(2)
    until(lambda: c.read(0, [P(1)])[0], 5)
    got = c.read(0, [P(1)])
    print(c.problems(R[2]))
    return verdict(
        got[1][P(1)][1] >= codes[200], f"the publishes were answered with {dict(codes)}; another replica reads {got}"
    )


isolated(main)
