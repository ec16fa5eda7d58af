"""O14 (docs/operations.md): two witnesses outlive a dead third after 3 s, and `status` then says so.

The operator is told to restart neither survivor until it does. Witness 2 is killed, and both soon say in their
own status that they have outlived it. `tallycast status` never does, and goes on telling the operator to restart no
other witness. With --control the witness is only cut off, and still answers HTTP.
"""
import sys

from kit import Net
from nodes import Cluster, isolated, until
from saving_steps import CONTROL, complaints, save, verdict


def main(root):
    c = Cluster(root, replicas=2).up()
    save(c, 0, 1)
    third = ("witness", 2)
    if CONTROL:
        Net().set(0, [f"udp dport {c.port(third)}", f"udp sport {c.port(third)}"])
    else:
        c.kill(third)

    def is_outlived():
        return all("outlived" in str(c.status(("witness", w)).get("problems")) for w in (0, 1))

    assert until(is_outlived, 25), "the survivors did not outlive the third"
    says_so = until(lambda: any("outlived" in line for line in complaints(c)), 10)
    return verdict(not says_so, f"expected `status` to say that witness 2 is outlived; it said {complaints(c)}")


if __name__ == "__main__":
    sys.exit(isolated(main))
