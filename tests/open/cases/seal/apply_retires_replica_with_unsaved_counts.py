"""Promise: `apply` refuses to retire a replica while it holds counts that it cannot save (docs/deploy.md).
Trigger: the witnesses of shard 1 die, and samples come for 2 s. 3 s later the replica is retired, and then
switched off. In the control no witness dies.
Result: `apply` exits with 0, and the counts are lost."""

import signal

from nodes import isolated, sleep, until
from recovery_steps import HIGH, do, total, witnesses
from retiring import RETIRED, begin, send
from saving_steps import CONTROL, verdict


def main(root):
    c, samples = begin(root), 200
    down = [] if CONTROL else witnesses(1)
    c.kill(*down)
    send(range(11, 11 + samples))
    sleep(3)
    print(c.status(RETIRED)["problems"])
    do(c, "ingress", "retire", 3, "--no-reload")
    code = do(c, "apply", ok=False)[0]
    if code == 0:
        c.kill(RETIRED, sig=signal.SIGTERM)
    c.start(*down)
    expected = 100 + 10 * samples
    until(lambda: total(c, HIGH) == expected, 5)
    got = total(c, HIGH)
    assert got is not None, "no fresh answer"
    return verdict(got != expected, f"expected {expected} packets; apply exited with {code}, and the total is {got}")


isolated(main)
