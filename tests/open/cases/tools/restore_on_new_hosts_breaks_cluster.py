"""Promises K3 and K4: a backup and a copy of the cluster's folder bring a cluster back after all its disks are lost.
Trigger: all hosts are lost, and the new ones have other addresses, which the operator writes into the kept copy. One
`apply` was made between that copy and the backup. The control made none.
Result: the nodes take the backup's revision, with the dead hosts' addresses. Nothing is saved, `apply` cannot mend it,
and no node starts again.
"""
import shutil
from time import sleep
from toolrig import CONTROL, FIRST, ROOT, Site, main, until


def case():
    site = Site()
    kept = shutil.copytree(site.desk, ROOT / "kept")
    site.save("replica@0", FIRST, 10)
    if not CONTROL:
        (site.desk / "rules.toml").write_text("version = 1\n[detect]\npps = 30000\n")
        site.do("apply", ok=True)
    site.do("backup", "one", ok=True)
    site.lose(*site.nodes())
    shutil.rmtree(site.desk)
    kept.rename(site.desk)
    for host in site.hosts:
        site.file.write_text(site.file.read_text().replace(f'"{site.address(host)}:', f'"{site.address(host + 10)}:'))
    site.hosts = [host + 10 for host in site.hosts]
    site.push()
    site.start(*site.nodes())
    sleep(2)
    restored = site.do("restore", "one").returncode
    sleep(8)

    def works():
        return until(lambda: site.publish("replica@0", FIRST, 1)[0] == 200, 10)

    if works():
        return False, "the cluster saves again"
    applied = site.do("apply", "--overwrite", 1).returncode
    site.kill(*site.nodes())
    site.start(*site.nodes())
    broken = not works()
    ended = [node for node in site.nodes() if site.procs[node].poll() is not None]
    return (
        broken,
        (
            f"expected a cluster that saves; restore exited with {restored} and apply with {applied}, and after a"
            f" restart {len(ended)} of 8 nodes ended: {site.log('witness@0').splitlines()[-1]}"
        ),
    )


main(case)
