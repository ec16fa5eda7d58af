"""Promise: a node keeps the latest revision in its folder, starts from it, and never goes back (Y6).

Trigger: the power fails everywhere just after `apply` has revoked a token, and one switch comes up first. Its folder is
on a small ext4 disk that commits every 60 s, and a copy of that disk's blocks stands for what the power cut leaves.
Result: the switch starts from the revision before, and takes the revoked token.
"""
from site_rig import CONTROL, Site, last_line, run, sh, sleep, verdict


def main(root):
    site, node = Site(root), "switch@1"
    token, folder = site.add_token("leaver"), site.data(node)
    folder.mkdir(parents=True)
    sh(f"truncate -s 16M {root}/disk && mkfs.ext4 -q {root}/disk && mount -o loop,commit=60 {root}/disk {folder}")
    site.found().must("apply")
    sh(f"sync -f {folder}")
    said = last_line(site.revoke("leaver"))
    if CONTROL:
        sh(f"sync -f {folder}")
    site.kill(*site.nodes())
    sh(f"cp {root}/disk {root}/left && umount {folder} && mount -o loop {root}/left {folder}")
    site.start(node)
    sleep(3)
    revision, taken = site.status(node).get("revision"), site.accepting(token, [node])
    return verdict(
        not taken,
        "revision 2 and no revoked token",
        f"{said!r}, and then revision {revision}, with the token {'taken' if taken else 'refused'}",
    )


run(main)
