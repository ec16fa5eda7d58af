"""Promise (Z2): a cluster file may have 16 MiB, and no limit on tokens is stated.
Trigger: the file has 130,000 tokens, in under 15 MiB.
Result: `check` has not read it after 30 s of processor time. Nodes and other commands read it the same way. With
--control it has 1,000."""
import os
import subprocess
from strain import CONTROL, Site, verdict
from nodes import isolated


def main(root):
    c = Site(root)
    with c.file.open("a") as f:
        for i in range(1000 if CONTROL else 130000):
            f.write(f'[[token]]\nname = "t{i:07}"\nrole = "read"\nsha256 = "{os.urandom(32).hex()}"\n')
    run = subprocess.run(
        ["prlimit", "--cpu=30", "--core=0", c.binary, "check", "--cluster", c.file], capture_output=True
    )
    return verdict(
        run.returncode >= 0, f"expected check to end within 30 s of processor time; got the status {run.returncode}"
    )


isolated(main)
