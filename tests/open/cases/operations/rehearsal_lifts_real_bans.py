"""Promise: a restore can be rehearsed beside the real cluster (operations.md, "Back up and restore"), and a confirmed
ban stands until a later order (P11).
Trigger: the rules name a script that sets a blackhole on a router. Take a backup while one address is banned by hand
and one for a flood. Rehearse its restore as the manual says, on spare hosts that have the script too.
Result: the rehearsal runs the script's unban for both. The real cluster still lists the bans, and finds nothing wrong.
The control takes the backup before the bans.
"""

import shutil
import subprocess
from pathlib import Path

from actions_rig import CONTROL, run
from ban_site import LIMIT, Site, until
from nodes import sh, sleep

BY_HAND, FLOODED = "10.0.5.5", "10.0.7.7"


def spare_hosts(site):
    """Gives the words that run a program in another network namespace, whose interfaces see no traffic."""
    holder = site.spawn("holder", ["unshare", "--net", "sleep", "600"])
    assert until(lambda: Path(f"/proc/{holder.pid}/comm").read_text() == "sleep\n", 5)
    enter = f"nsenter --net --target={holder.pid}"
    sh(f"{enter} ip link set lo up")
    for i in range(site.count):
        sh(f"{enter} ip link add tap{i} type veth peer name mirror{i}")
        sh(f"{enter} ip link set mirror{i} addrgenmode none up")
    return enter.split()


def main(root):
    router, script = root / "blackholes", root / "notify"
    router.mkdir()
    script.write_text(f'#!/bin/sh\nif [ "$4" = ban ]; then touch {router}/$1; else rm -f {router}/$1; fi\n')
    script.chmod(0o755)

    def blackholes():
        return sorted(file.name for file in router.iterdir())

    site = Site(root, f'{LIMIT}[actions.script]\npath = "{script}"\n', speakers=()).up()
    site.must("apply")
    if CONTROL:
        site.must("backup", root / "backup")
    site.must("ban", BY_HAND)
    site.flood(FLOODED, 4000)
    assert until(lambda: blackholes() == [BY_HAND, FLOODED], 10), blackholes()
    sleep(1)
    if not CONTROL:
        site.must("backup", root / "backup")

    enter, file = spare_hosts(site), shutil.copytree(site.file.parent, root / "rehearsal") / "cluster.toml"
    file.write_text(file.read_text().replace("127.0.0.1:", "127.0.0.2:").replace(f"{root}/d/", f"{root}/spare/"))
    for role, number in site.nodes():
        site.spawn("rehearsal", [*enter, site.binary, role, "--cluster", file, "--id", number])
    sleep(3)
    subprocess.run([*enter, site.binary, "restore", root / "backup", "--cluster", file], check=True)
    sleep(15)
    subprocess.run([*enter, site.binary, "bans", "--cluster", file], check=True)

    listed = sorted(ban["prefix"].removesuffix("/32") for ban in site.listing()["bans"])
    assert listed == [BY_HAND, FLOODED], listed
    print(site.cli("status")[1])
    return blackholes() != listed, f"expected the router to keep the blackholes of {listed}; it has {blackholes()}"


run(main)
