"""Promises K9, K10 and K12: an upgrade and `renumber` keep tracked prefixes' totals, also with an old change file.
Trigger: in the stop of an upgrade from 0.6.1, the operator reshards and then renumbers. The replicas have the latest
file of prefix changes. The operator's copy lacks the line that added a retired prefix again.
The control only renumbers.
Result: `renumber` no longer refuses. The prefix is untracked, and its saved total is gone.
"""
import shutil

from operator_rig import CONTROL, Upgraded, main

PREFIX = "192.0.2.0/24"


def case():
    site = Upgraded(changes=4, up_to_date=["replica@0", "replica@1"])
    if not CONTROL:
        site.do("reshard", "--shards", 1)
    done = site.do("prefixes", "renumber")
    for file in (site.file, *site.desk.glob("*.packed")):
        shutil.copy(file, site.home(2))
    site.start_all()
    total = site.total("replica@0", PREFIX)
    return total != 11, f"expected 11 packets; renumber exited with {done.returncode}, and the total is {total}"


main(case)
