"""Promise: releases with the same wire format work together, so nodes are upgraded one at a time (docs/deploy.md).
Both have format 7.
Trigger: The nodes run release 0.9.0, and are well. Run the new `backup`, `prefixes add` and `apply`. In the
control the nodes run the new release.
Result: They should work, or name the release as the cause. All fail. `backup` tells the operator to mend or stop a
sound replica, and the others say that no replica runs.
"""

from nodes import BIN, Cluster, isolated
from recovery_steps import do, last_release
from saving_steps import CONTROL, verdict


def main(root):
    c = Cluster(root, binary=BIN if CONTROL else last_release()).up()
    c.binary = BIN
    commands = [("backup", root / "backup"), ("prefixes", "add", "192.0.2.0/24"), ("apply",)]
    results = {words[0]: do(c, *words, ok=False) for words in commands}
    failed = [name for name, (code, text) in results.items() if code != 0 and "release" not in text]
    return verdict(failed, f"expected each command to work or to name the release; these did neither: {failed}")


isolated(main)
