"""Promise: a backup and a copy of the cluster's folder bring a cluster back, and a node is replaced by changing its
address (K3, Y9).

Trigger: the folder is copied away, a limit is applied, and a backup is taken. Two hosts are lost. The operator gives
their
nodes new addresses in the copy, copies it to the hosts, starts every node with an empty folder, and restores.
Result: the nodes take the old addresses from the revision in the backup, and lose each other. `apply` cannot mend it.
"""
import shutil
from site_rig import CONTROL, HOSTS, Site, edit, run, sleep, until, verdict


def main(root):
    site = Site(root).found()
    site.must("apply")
    kept = site.copy_desk("kept")
    if not CONTROL:
        edit(site.rules, "100000", "200000")
        site.must("apply")
    assert until(lambda: site.publish("replica@0") == 200, 20)
    site.must("backup", root / "backup")
    site.kill(*site.nodes())
    shutil.rmtree(root / "data")
    shutil.rmtree(site.desk)
    kept.rename(site.desk)
    edit(site.file, HOSTS["b"] + ":", HOSTS["d"] + ":", -1)
    edit(site.file, HOSTS["c"] + ":", HOSTS["e"] + ":", -1)
    site.push()
    site.start(*site.nodes())
    assert until(lambda: len(site.accepting(site.admin)) == len(site.nodes()), 20)
    code = site.cli("restore", root / "backup")[0]
    sleep(8)

    def saves():
        return site.publish("replica@1") == 200

    if not saves():
        site.cli("status")
        site.cli("apply", "--overwrite", 2)
    if not until(saves, 6):
        site.kill(*site.nodes())
        site.start(*site.nodes())
    held = until(saves, 10)
    dead = [n for n in site.nodes() if site.procs[n].poll() is not None]
    [print(site.log(n, 1)) for n in dead]
    return verdict(
        held,
        "a cluster that saves, if need be after `apply --overwrite` or a restart",
        f"exit {code} from restore, {'saving' if held else 'no saving'}, and {len(dead)} nodes that cannot start",
    )


run(main)
