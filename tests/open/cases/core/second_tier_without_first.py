"""Promise: when a leaf is lost, the others carry the traffic (docs/deploy.md). Saving needs a switch and two witnesses.

Trigger: two of three leaves are fed by the third, which dies.
Result: no publish is acknowledged, although both switches, two leaves and all witnesses run.
With --control all three leaves are fed by the switches.
"""

from nodes import Cluster, P, isolated, sleep, until
from saving_steps import CONTROL, complaints, verdict


def main(root):
    c = Cluster(root, leaves=3)
    if not CONTROL:
        c.file.write_text("[[leaf]]\nleaf = 0\n".join(c.file.read_text().rsplit("[[leaf]]\n", 2)))
    if c.cli("check")[0] != 0:
        return verdict(False, "the cluster file is refused")
    c.up()
    assert c.publish(1, {P(1): (1, 1)}) == 200, "nothing is saved before the fault"
    c.kill(("leaf", 0))
    sleep(2)
    saves = until(lambda: c.publish(1, {P(1): (1, 1)}) == 200, 10)
    return verdict(not saves, f"expected a saved publish in 10 s, got {int(saves)}; status says {complaints(c)[:1]}")


isolated(main)
