"""Promise V8: after a restore, the prefixes that the backup lacks are listed in `lost-prefixes.txt`.
Trigger: the lost prefixes had keys in two shards, and one shard answers later than the other. In the control both
answer at once.
Result: the second shard's list replaces the first's, so 18 of 40 prefixes are untracked and listed nowhere.
"""
from time import sleep
from toolrig import CONTROL, FIRST, ROOT, Site, main, until

ADDED = {f"10.8.{n}.0/24" for n in range(40)}


def case():
    site = Site("--shards", 2, "--spare-keys", 100)
    site.do("backup", "one", ok=True)
    site.do("prefixes", "add", *ADDED, ok=True)
    site.stop(*site.nodes("replica"))
    site.do("restore", "one", ok=True)
    late = [] if CONTROL else ["witness@5"]
    site.stop(*late)
    site.start(*site.nodes("replica"))
    assert until(lambda: site.publish("replica@0", FIRST, 1)[0] == 200, 20)
    sleep(2)
    site.start(*late)
    site.wait()
    sleep(1)
    listed = {word for file in ROOT.glob("host*/data/*/lost-prefixes*") for word in file.read_text().split()}
    return (
        ADDED - listed,
        f"expected all 40 lost prefixes to be listed; the replicas' files together have {len(ADDED & listed)}",
    )


main(case)
