"""Promises Y12 and K10: `check` needs no running node, and refuses what a node would. Step 2 of an upgrade is to run
the new `check`, and to mend what it refuses.
Trigger: a group names a prefix that was added later. `check` runs on the operator's machine, and reaches no node.
With TALLYCAST_0_8 naming the program of release 0.8.0, the nodes run that, and cannot be reached since they have no
TLS. Otherwise they are stopped. In the control they run the new release.
Result: `check` refuses rules that every node takes.
"""
import os
from toolrig import BIN, CONTROL, Site, main


def case():
    old = None if CONTROL else os.environ.get("TALLYCAST_0_8")
    site = Site(binary=old or BIN)
    site.do("prefixes", "add", "10.9.0.0/24", ok=True)
    with (site.desk / "rules.toml").open("a") as rules:
        rules.write('\n[[group]]\nname = "customer"\nprefixes = ["10.9.0.0/24"]\npps = 5000\n')
    site.do("apply", ok=True)
    if not CONTROL and not old:
        site.stop_all()
    site.binary = BIN
    done = site.do("check")
    site.stop_all()
    site.start_all()
    return (
        done.returncode,
        f"expected exit status 0 for files that the nodes start with; got {done.returncode}: {done.text[:200]}",
    )


main(case)
