"""Promise: the removal of a token takes effect at once, and limits do too (Y3, X3).

Trigger: the disk of one replica's folder stalls. A limit is applied, and then a token is revoked.
Result: the replica goes on saving publishes, and takes them from the revoked token, for as long as the disk stalls.
"""
import os
import subprocess
from site_rig import CONTROL, Site, edit, run, sh, sleep, verdict


def main(root):
    site, node = Site(root, replicas="abcd"), "replica@3"
    token = site.add_token("leaver")
    site.data(node).mkdir(parents=True)
    sh(f"truncate -s 32M {root}/disk && mkfs.ext4 -q {root}/disk && mount -o loop {root}/disk {site.data(node)}")
    assert os.path.ismount(site.data(node))
    site.found().must("apply")
    try:
        if not CONTROL:
            sh(f"fsfreeze -f {site.data(node)}")
        edit(site.rules, "100000", "200000")
        site.must("apply")
        site.revoke("leaver")
        sleep(3)
        saved = site.publish(node, token)
        problems = site.problems()
    finally:
        subprocess.run(["fsfreeze", "-u", site.data(node)], stderr=subprocess.DEVNULL)
    return verdict(
        saved != 200, "a publish with the revoked token to be refused", f"{saved}, and status finds {problems}"
    )


run(main)
