"""Promise: a prefix whose adding has exited with 0 is tracked, and `apply --prefixes` lifts no ban (Y8, R16).

Trigger: replica 0 is paused in the middle of `apply --prefixes`, which retires a prefix. Another replica finishes the
command. The operator adds the prefix again, and bans an address in it. Then replica 0 resumes.
Result: it carries out its old plan, so the prefix is retired again, its traffic is not counted, and the ban is lifted.
"""
import os
import signal
import subprocess
import threading
from site_rig import ACTING, CONTROL, PREFIXES, Site, run, sh, sleep, until, verdict


def main(root):
    site, node = Site(root, replicas="dabc", rules=ACTING + "actors = [1, 2, 3]\n"), "replica@0"
    folder = site.data(node)
    folder.mkdir(parents=True)
    sh(f"truncate -s 32M {root}/disk && mkfs.ext4 -q {root}/disk && mount -o loop {root}/disk {folder}")
    assert os.path.ismount(folder)
    site.found()
    (root / "table.txt").write_text("\n".join(PREFIXES[1:]) + "\n")
    codes = []
    applying = threading.Thread(
        target=lambda: codes.append(site.cli("apply", "--prefixes", root / "table.txt", timeout=140)[0])
    )
    # A short stall of its disk holds the replica at the right moment for the pause.
    try:
        sh(f"fsfreeze -f {folder}")
        applying.start()
        until(lambda: site.status("replica@1").get("revision") == 1, 10)
        if not CONTROL:
            site.procs[node].send_signal(signal.SIGSTOP)
            sleep(0.2)
    finally:
        subprocess.run(["fsfreeze", "-u", folder])
    applying.join()
    assert codes[0] in (0, 3)
    site.must("prefixes", "add", PREFIXES[0])
    site.must("ban", "198.51.100.7")
    assert site.publish("replica@1") == 200 and site.bans("replica@1")
    site.procs[node].send_signal(signal.SIGCONT)
    sleep(5)
    status, bans = site.publish("replica@1"), site.bans("replica@1")
    return verdict(
        status == 200 and bool(bans),
        "200 for a publish to the added prefix, and its ban",
        f"{status}, and the bans {bans}, after `apply` had exited with {codes[0]}",
    )


run(main)
