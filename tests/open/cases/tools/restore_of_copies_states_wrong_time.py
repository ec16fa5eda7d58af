"""Promises K4 and K5: `restore` takes copies of the witnesses' folders, and says up to when it has all that was saved.
Trigger: the copies are fetched from the backup host by `cp -r` or `scp -r`, which keep no dates. The control keeps
them.
Result: it says that it has restored all that was saved before the time of that fetch. Counts saved before it are gone.
"""
import calendar
import re
import shutil
import subprocess
import time
from time import sleep
from toolrig import CONTROL, FIRST, ROOT, Site, main


def case():
    site = Site()
    site.save("replica@0", FIRST, 10)
    site.stop_all()
    for node in site.nodes("witness"):
        shutil.copytree(site.folder(node), ROOT / "kept" / site.folder(node).name)
    site.start_all()
    site.save("replica@0", FIRST, 1000)
    saved_at = time.time()
    sleep(5)
    subprocess.run(["cp", "-rp" if CONTROL else "-r", "kept", "fetched"], cwd=ROOT, check=True)
    stated = re.search(r"saved before (\d\S+Z)", site.do("restore", "fetched", ok=True).text)
    if not stated:
        return False, "it states no time"
    lead = calendar.timegm(time.strptime(stated[1], "%Y-%m-%dT%H:%M:%SZ")) - saved_at
    site.wait()
    total = site.total("replica@0", FIRST)
    return (
        lead > 0 and total != 1010,
        f"expected 1010, or a time before that was saved; got {total}, and a time of {lead:+.0f} s",
    )


main(case)
