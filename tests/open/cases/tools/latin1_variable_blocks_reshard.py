"""Promises V9 and K6: `variables add` and `grow` work on a running cluster, and `reshard` keeps the added variables.
Trigger: the name "café" is given in Latin-1, as an older terminal or file has it. The control gives it in UTF-8.
Result: `add` takes it and counts are saved. `grow` cannot find it, and the cluster can never be resharded again.
"""
import os
import urllib.error
import urllib.parse
import urllib.request
from toolrig import CONTROL, Site, main


def case():
    site = Site(loopback=True)
    raw = "café".encode("utf-8" if CONTROL else "latin-1")
    name, quoted = os.fsdecode(raw), urllib.parse.quote(raw)
    if site.do("variables", "add", name, "--keys", 4).returncode:
        return False, "the name is refused"
    site.save("replica@0", 1, 1000, quoted)
    grown = site.do("variables", "grow", name, "--keys", 8).returncode
    site.stop_all()
    moved = site.rebuild("reshard", "--shards", 2).returncode
    site.start_all()
    total = site.total("replica@0", 1, quoted)
    return (
        grown or moved or total != 1000,
        f"expected grow and reshard to exit with 0, and a total of 1000; got {grown}, {moved} and {total}",
    )


main(case)
