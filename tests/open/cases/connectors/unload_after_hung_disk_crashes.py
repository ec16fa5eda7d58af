"""tallycast.h: `tallycast_close` frees the replica. docs/library.md lets a program load the shared library.

A C program loads the library, counts, and closes its replica while the replica's disk hangs. It gets TALLYCAST_OK, and
unloads the library. When the disk answers again, the program dies. With --control the disk is sound, and it lives.
"""

import os
import subprocess
from pathlib import Path

from routed_site import CONTROL, now, run, sh, sleep
from ward import HUNG, SOUND, R, Ward

PREFIX = Path(os.environ["TALLYCAST_PREFIX"])


def main(root):
    site = Ward(root, replicas=1, variables=[("requests", 16, 1)])
    site.start(*site.nodes("switch", "witness"))
    site.disk(R[0], SOUND)
    sh(f"cc -I{PREFIX}/include -o {root}/unloader {Path(__file__).parent}/unloader.c -ldl")
    disk = {
        "LD_PRELOAD": f"{root}/sick_disk.so",
        "SICK_FOLDER": str(site.folder(R[0]).resolve()),
        "SICK_STATE": f"{root}/replica-0.disk",
    }
    words = [root / "unloader", next(PREFIX.rglob("libtallycast.so.0")), site.file]
    program = subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=os.environ | disk, bufsize=0)
    assert program.stdout.readline() == b"ready 0\n"
    site.disk(R[0], SOUND if CONTROL else HUNG)
    for step in ("closed", "unloaded"):
        start = now()
        program.stdin.write(b"\n")
        assert program.stdout.readline().decode() == f"{step} 0\n", f"it was not {step}"
        print(f"{step} after {now() - start:.1f} s")
    sleep(1)
    assert program.poll() is None, "it died before the disk returned"
    site.disk(R[0], SOUND)
    sleep(2)
    status = program.poll()
    got = "it does" if status is None else f"it ended with status {status}"
    return status is not None, f"expected the program to go on after a clean close and dlclose; {got}"


run(main)
