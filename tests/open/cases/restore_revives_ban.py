"""An actor that lost its folder takes a lifted ban from a restored backup, until the other actors start.

With --control it keeps its folder.
"""

import shutil
import sys

from nodes import Cluster, isolated, sleep, until


def main(root):
    calls, script = root / "calls", root / "notify"
    script.write_text(f"#!/bin/sh\necho $4 >> {calls}\n")
    script.chmod(0o755)
    (root / "r.toml").write_text(f'version = 1\n[detect]\npps = 20000\n[actions.script]\npath = "{script}"\n')
    cluster = Cluster(root, replicas=5, options=f"--rules {root}/r.toml").up()
    witnesses, (first, *others) = cluster.nodes("witness"), cluster.nodes("replica")[:3]
    assert cluster.cli("ban", "10.0.0.1")[0] == 0
    sleep(2)
    for witness in witnesses:
        cluster.kill(witness, sig=15)
        shutil.copytree(cluster.folder(witness), root / f"backup-{witness[1]}")
        cluster.start(witness)
        assert cluster.ready()
    assert cluster.cli("unban", "10.0.0.1")[0] == 0
    assert until(lambda: calls.read_text().split() == ["ban", "unban"], 5)
    sleep(1.5)
    cluster.stop()
    for witness in witnesses:
        shutil.rmtree(cluster.folder(witness))
        shutil.copytree(root / f"backup-{witness[1]}", cluster.folder(witness))
        (cluster.folder(witness) / "restored").write_text("monday\n")
    if "--control" not in sys.argv:
        shutil.rmtree(cluster.folder(first))
    # An actor reads the files of dead ones on its own host. These stand for actors on other hosts.
    for other in others:
        cluster.folder(other).rename(root / f"elsewhere-{other[1]}")
    cluster.start(*(node for node in cluster.nodes() if node not in others))
    assert cluster.ready(first, *witnesses, seconds=20)
    sleep(5)
    revived = calls.read_text().split().count("ban") > 1
    print("BUG:" if revived else "ok:", "the script was told", calls.read_text().split())
    return int(revived)


isolated(main)
