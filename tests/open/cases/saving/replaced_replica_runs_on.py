"""Promise (R12): if two processes run as one replica, the older stops for good once the newer has published.
Trigger: a replica's host stops answering, and is replaced as the manual says: a new address, `apply`, and a new
process. The old host comes back.
Result: the old process stays healthy and ready, and serves totals that never move again. With --control the old
process was killed."""
import signal
from ward import CONTROL, R, Ward, verdict
from nodes import P, isolated, until


def main(root):
    c = Ward(root).up()
    old, port = c.procs[R[2]], c.port(R[2])
    old.send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP)
    c.file.write_text(c.file.read_text().replace(f':{port}"', ':7900"').replace("replica-2", "replica-2-new"))
    code, text = c.cli("apply", timeout=100)
    assert code == 0, text
    c.load(), c.start(R[2])
    assert c.ready(R[2]) and c.saves(2, prefix=P(1)), "the new process does not save"
    old.send_signal(signal.SIGCONT)
    c.conf["replica"][2]["address"] = f"127.0.0.1:{port}"
    stopped = until(lambda: old.poll() is not None or c.call(R[2], "/readyz")[0] == 503, 20)
    print(c.problems(R[2]))
    return verdict(
        stopped,
        "expected the old process to stop within 20 s; "
        + ("it did" if stopped else f"its /readyz gives 200, and it reads {c.read(2, [P(1)])}"),
    )


isolated(main)
