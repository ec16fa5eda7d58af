"""Promise (R8): `reshard` refuses folders that are older than a replica's marks (docs/shards.md).
Trigger: the witnesses' folders are copies from before a restore, and the command's clock is a minute behind. In the
control the clock is right.
Result: the command succeeds, and replicas give the old total as fresh."""

import shutil
import subprocess

from nodes import Cluster, isolated, sleep
from recovery_steps import LOW, do, save, total, witnesses
from saving_steps import CONTROL, verdict


def main(root):
    assert shutil.which("faketime"), "faketime is missing"
    c = Cluster(root).up()
    save(c, 1)
    do(c, "backup", root / "backup")
    c.stop()
    for witness in witnesses(0):
        shutil.move(c.folder(witness), root / f"old-{witness[1]}")
    c.start(*c.nodes())
    sleep(3)
    do(c, "restore", root / "backup")
    assert c.ready()
    save(c, 100)
    sleep(1.5)
    c.stop()
    for witness in witnesses(0):
        shutil.rmtree(c.folder(witness))
        shutil.move(root / f"old-{witness[1]}", c.folder(witness))
    clock = ["faketime", "-m", "--exclude-monotonic", "-f", "+0" if CONTROL else "-60"]
    if subprocess.run([*clock, c.binary, "reshard", "--shards", "2", "--cluster", c.file], timeout=30).returncode:
        return verdict(False, "the command has refused")
    c.load()
    c.start(*c.nodes())
    c.ready()
    sleep(3)
    got = total(c, LOW)
    return verdict(got not in (None, 101), f"expected 101 packets or no fresh answer, and got {got}")


isolated(main)
