"""Promises R8, R9 and K6: old folders give the saved totals or a refusal, since the replicas' marks expose them.
Trigger: two witnesses' folders are old copies, and the third witness was down meanwhile. The operator reshards. The
control starts the cluster instead, which refuses.
Result: `reshard` exits with 0, the new name voids every mark, and the cluster gives the old total as fresh.
"""
import shutil
from time import sleep
from toolrig import CONTROL, FIRST, ROOT, Site, main


def case():
    site = Site(loopback=True)
    site.save("replica@0", FIRST, 10)
    site.stop_all()
    for node in ("witness@0", "witness@1"):
        shutil.copytree(site.folder(node), ROOT / node)
    site.start_all()
    site.stop("witness@2")
    site.save("replica@0", FIRST, 1000)
    sleep(1.5)
    site.stop_all()
    for node in ("witness@0", "witness@1"):
        shutil.rmtree(site.folder(node))
        (ROOT / node).rename(site.folder(node))
    if not CONTROL:
        site.rebuild("reshard", "--shards", 2)
    site.start(*site.nodes())
    total = site.total("replica@0", FIRST, seconds=12)
    return isinstance(total, int) and total != 1010, f"expected 1010 or a refusal; got {total}"


main(case)
