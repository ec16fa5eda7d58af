"""Promise: a restored cluster runs by the backup's revision, and an old copy of the files changes nothing
(docs/apply.md).

Trigger: a replica is moved to another host by `apply`, and a backup is taken. The other hosts lose their folders. The
backup is restored from an unedited older copy of the files, while that replica is stopped.
Result: the restore moves the replica back to its former host, and it cannot start.
"""
import shutil
from site_rig import CONTROL, HOSTS, Site, edit, run, until, verdict


def main(root):
    site = Site(root, replicas="abcd").found()
    site.must("apply")
    kept = site.copy_desk("kept")
    site.stop("replica@3")
    edit(site.file, HOSTS["d"] + ":", HOSTS["e"] + ":", -1)
    site.must("apply")
    assert site.join("e")[0] == 0
    site.start("replica@3")
    site.need_ready()
    site.must("backup", root / "backup")
    site.kill(*site.nodes())
    lost = site.nodes("abc")
    for node in lost:
        shutil.rmtree(site.data(node))
    site.start(*lost)
    assert until(lambda: site.accepting(site.admin, lost) == lost, 20)
    site.must("restore", root / "backup", folder=site.desk if CONTROL else kept)
    site.need_ready(*lost)
    assert until(lambda: all(site.status(node).get("revision") for node in lost), 10)
    site.start("replica@3")
    has_exited = until(lambda: site.procs["replica@3"].poll() is not None, 5)
    if not has_exited:
        site.need_ready()
    return verdict(not has_exited, "the replica to start", site.log("replica@3", 1))


run(main)
