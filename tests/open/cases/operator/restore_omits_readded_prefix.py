"""Promise V8: after a restore, a replica lists the prefixes that are gone in lost-prefixes.txt.
Trigger: a prefix was retired when the backup was taken, and has been added again since. In the control it is new.
Result: the restore retires it, and it is in no list or log. Adding the list again leaves that customer uncounted.
"""
from operator_rig import CONTROL, FIRST, Site, main, until

NEW = "198.51.100.0/24"


def case():
    site = Site()
    returning = "203.0.113.0/24" if CONTROL else FIRST
    site.do("prefixes", "retire", FIRST, ok=True)
    site.do("backup", "one", ok=True)
    site.do("prefixes", "add", returning, NEW, ok=True)
    site.save("replica@0", returning, 10)
    site.do("restore", "one", ok=True)
    site.wait()
    files = [site.folder(node) / "lost-prefixes.txt" for node in site.nodes("replica")]
    assert until(lambda: all(file.exists() for file in files), 5), "a replica wrote no list"
    lists = [file.read_text().split() for file in files]
    for file in files:
        site.do("prefixes", "add", "--file", file, ok=True)
    status, body = site.publish("replica@0", returning, 1)
    return status != 200, f"expected {returning} in the lists; got {lists}, and then {status} {body.get('error', '')}"


main(case)
