"""Promise (S2, R4): a saved update stays in every total, whatever one witness comes back with.
Trigger: one witness restarts, with its own folder, from a cluster file whose `counters_start` is higher. The file is
put right 3 s later.
Result: the saved totals are wiped at every node, for good, and the zero is marked fresh. With --control the setting
is unchanged."""
import signal
from ward import CONTROL, W, Ward, verdict
from nodes import P, isolated, sleep, until


def main(root):
    c = Ward(root).up()
    assert all(c.publish(r, {P(1): (100, 1)}) == 200 for r in range(3)), "set-up"
    c.tune(other := c.file.with_name("other.toml"), counters_start=0 if CONTROL else 1_000_000)
    c.kill(W[0], sig=signal.SIGTERM), c.start(W[0], file=other)
    sleep(3)
    print("meanwhile:", [c.read(r, [P(1)]) for r in range(3)])
    for n in c.nodes("witness", "replica"):
        c.restart(n), c.ready(n)
    until(lambda: c.read(0, [P(1)])[0], 10)
    got = c.read(0, [P(1)])
    return verdict(
        got[1] == {P(1): (300, 3)}, f"expected (300, 3) once every node has restarted with the right file; got {got}"
    )


isolated(main)
