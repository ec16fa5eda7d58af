"""Promise: a revoked token stays out once the cluster file is copied to the hosts; a restore loses only counts (X3,
K3).

Trigger: a backup is taken, a token is revoked, and the cluster file is copied to the hosts as docs/access.md says.
The three hosts lose their data disks, and the backup is restored.
Result: every node takes the revoked token again, though no cluster file lists it, and neither command says so.
"""
import shutil
from site_rig import CONTROL, HOSTS, Site, run, sleep, until, verdict


def main(root):
    site = Site(root)
    token = site.add_token("leaver")
    site.found().must("apply")
    site.must("backup", root / "early")
    site.revoke("leaver")
    site.must("backup", root / "late")
    for host in HOSTS:
        shutil.copy(site.file, site.etc(host))
    site.kill(*site.nodes())
    shutil.rmtree(root / "data")
    site.start(*site.nodes())
    assert until(lambda: len(site.accepting(site.admin)) == len(site.nodes()), 20) and not site.accepting(token)
    site.must("restore", root / ("late" if CONTROL else "early"))
    site.need_ready()
    sleep(5)
    taken = site.accepting(token)
    return verdict(
        not taken,
        "no node to take the revoked token",
        f"{len(taken)} that do, a publish got {site.publish('replica@0', token)}, and status finds {site.problems()}",
    )


run(main)
