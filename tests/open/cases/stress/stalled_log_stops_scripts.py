"""Promise (R14): a stalled or failed log does not stop a node.
Trigger: whatever reads the leader's log stalls. The ban script prints one line before it acts, as most do.
Result: the script waits on the node's log until its timeout, at every try. No other actor takes over, so nobody is
banned.
With --control the log is read."""
import contextlib
import os
from strain import CONTROL, R, Site, host, verdict
from nodes import isolated, sleep, until


def main(root):
    script, done = root / "notify", root / "done"
    script.write_text(f'#!/bin/sh\necho "$4 $1"\necho "$4 $1" >> {done}\n')
    script.chmod(0o755)
    c = Site(root, actions=f'takeover_ms = 5000\n[actions.script]\npath = "{script}"\ntimeout_ms = 3000')
    os.mkfifo(root / "log")
    log = os.open(root / "log", os.O_RDWR | os.O_NONBLOCK)
    c.before[R[0]] = ["sh", "-c", f'exec "$@" > {root}/log 2>&1', "-"]
    c.up()
    sleep(3)
    with contextlib.suppress(BlockingIOError):
        while not CONTROL:
            os.write(log, b"\n")
    assert until(lambda: c.cli("ban", host(5))[0] == 0, 20), "no ban"
    ran = until(done.exists, 30)
    print([p for p in c.problems(R[0]) or [] if p.startswith("Actions")])
    return verdict(ran, f"expected the ban script to do its work within 30 s; it {'did' if ran else 'did not'}")


isolated(main)
