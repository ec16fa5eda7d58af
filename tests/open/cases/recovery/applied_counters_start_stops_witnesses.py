"""Promise: a change is refused whole if a running node could not take it (docs/apply.md). `counters_start` is fixed
once the cluster has run (docs/configuration.md).
Trigger: Set `counters_start = 1000`, and run `apply`. It exits with 0, and says to restart the nodes. Restart
them. In the control `registers` is changed instead.
Result: The change should be refused. Every witness exits at its start, and nothing is saved until the value is put
back in the files that they run by.
"""

from nodes import Cluster, isolated
from recovery_steps import LOW, do, save, total
from saving_steps import CONTROL, verdict


def main(root):
    c = Cluster(root).up()
    save(c, 1)
    old, new = (
        ("registers = 65536", "registers = 32768") if CONTROL else ("counters_start = 0", "counters_start = 1000")
    )
    c.file.write_text(c.file.read_text().replace(old, new))
    if do(c, "apply", ok=CONTROL)[0] == 1:
        return verdict(False, "the change was refused")
    c.stop()
    c.start(*c.nodes())
    got = total(c, LOW)
    print(c.log(("witness", 0), 1))
    return verdict(got != 1, f"expected a refusal, or a fresh total of 1 after the restart; got {got}")


isolated(main)
