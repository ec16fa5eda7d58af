"""Promise (R14, M1, V9): network input never makes a node abort, and growth past a limit changes nothing.
Trigger: each witness may use 1 GiB of data, many times what it needs. A variable of 60 million keys is declared, and
its last key gets one count.
Result: the witnesses abort, and again at every start, since the update is in their logs. With --control the variable
has 60,000 keys."""
from ward import CONTROL, W, Ward, verdict
from nodes import isolated, sleep


def main(root):
    c = Ward(root, replicas=1)
    c.limits = {w: ["prlimit", f"--data={1 << 30}", "--core=0"] for w in W}
    c.up()
    keys = 60_000 if CONTROL else 60_000_000
    print(
        "variables add:",
        c.cli("variables", "add", "big", "--keys", keys),
        "publish:",
        c.put(0, "big", {keys - 1: (1, 1)}),
    )
    codes = []
    for _ in range(3):
        sleep(4)
        codes.append([c.procs[w].poll() for w in W[:3]])
        c.start(*(w for w in W[:3] if not c.alive(w)))
    saves = c.saves(seconds=10)
    print(c.log(W[0]))
    return verdict(
        saves and not any(map(any, codes)),
        (
            f"expected the witnesses to run on; three runs of them ended with {codes}, and saving"
            f" {'works' if saves else 'has stopped'}"
        ),
    )


isolated(main)
