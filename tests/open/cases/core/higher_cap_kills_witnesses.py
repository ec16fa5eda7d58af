"""L8 (docs/library.md): a variable is refused if a node lacks its memory. S1: the cluster goes on saving.

Each witness may have 2.5 GiB of data. A variable of 20 million keys is accepted, and its last key gets one count. The
witnesses run out of memory and exit. With --control they may have only 1.5 GiB, and all goes well.
"""
import sys

from nodes import Cluster, P, isolated, sleep
from saving_steps import CONTROL, verdict

KEYS = 20_000_000
CAP = ["prlimit", f"--data={(1536 if CONTROL else 2560) << 20}"]


def main(root):
    c = Cluster(root, replicas=2)
    witnesses = c.nodes("witness")
    c.start(*witnesses, before=CAP)
    c.start(*c.nodes("switch", "replica"))
    assert c.ready(seconds=20), c.cli("status")
    status, text = c.cli("variables", "add", "big", "--keys", KEYS)
    if status != 0:
        assert "memory" in text, text
        return verdict(False, f"the variable was refused: {text}")
    c.call(("replica", 0), "/v1/publish?variable=big", {"counts": [{"key": KEYS - 1, "bytes": 1, "packets": 1}]})
    sleep(3)
    ended = [w for w in witnesses if c.procs[w].poll() is not None]
    publish = c.publish(0, {P(1): (1, 1)})
    if ended:
        print(c.log(ended[0], 2))
        c.start(*ended, before=CAP)
        print("after a restart the witnesses are", "ready" if c.ready(*witnesses) else "not ready")
    return verdict(
        ended, f"expected a refusal, or three running witnesses; {len(ended)} ended, and a publish got {publish}"
    )


if __name__ == "__main__":
    sys.exit(isolated(main))
