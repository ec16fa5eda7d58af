"""Promise: a node keeps the latest revision and never goes back, and `status` names any that lacks it (Y6, X3).

Trigger: a replica's disk is full while a token is revoked. Room is made, and the cluster file is copied to the hosts.
After a later power cut, that replica comes up first.
Result: `apply` and `status` report nothing, the copy is never written, and the replica takes the revoked token again.
"""
import shutil
import subprocess
from site_rig import CONTROL, HOSTS, Site, run, sh, sleep, verdict


def main(root):
    site, node = Site(root), "replica@2"
    token = site.add_token("leaver")
    site.data(node).mkdir(parents=True)
    sh(f"mount -t tmpfs -o size=4m none {site.data(node)}")
    site.found().must("apply")
    filler = site.data(node) / "filler"
    subprocess.run(f"head -c {1 if CONTROL else '8M'} /dev/zero >{filler} 2>/dev/null", shell=True)
    said = site.revoke("leaver").strip().splitlines()[-1]
    filler.unlink()
    for host in HOSTS:
        shutil.copy(site.file, site.etc(host))
    sleep(8)
    problems = site.problems()
    site.kill(*site.nodes())
    site.start(node)
    sleep(4)
    taken = site.accepting(token, [node])
    return verdict(
        not taken,
        "the replica to refuse the revoked token",
        (
            f"{said!r}, status found {problems}, and then revision {site.status(node).get('revision')}, "
            f"with the token {'taken' if taken else 'refused'}"
        ),
    )


run(main)
