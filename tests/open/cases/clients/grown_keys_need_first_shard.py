"""Promise: a shard that is down delays no call whose keys lie elsewhere, and a replica that starts meanwhile serves
them (SH4).
Trigger: a variable has grown, so its new keys lie in the last shard. The first shard goes down, and a replica restarts.
Result: reads and publishes of the grown keys get 503, while the older keys of the same shard work."""
import time

from library_site import CONTROL, Site, judge, need, until


def case():
    site = Site([("requests", 200 if CONTROL else 100, 2)], ['data_dir = "replica-0"'], served=[0], shards=2).up()
    need(
        site.declare(0, "requests", 200)[0] == 200 and site.publish(0, "requests", {150: 7})[0] == 200, "cannot publish"
    )
    time.sleep(1.5)
    site.stop(("replica", 0))
    site.stop(("witness", 0), ("witness", 1), number=9)
    site.start(("replica", 0))
    old = 199 if CONTROL else 99
    need(
        until(lambda: site.publish(0, "requests", {old: 1})[0] == 200 and site.read(0, "requests", [old])[0]),
        "the last shard is not served",
    )
    until(lambda: site.read(0, "requests", [150])[0], 6)
    totals, answer = site.read(0, "requests", [150])
    status = site.publish(0, "requests", {150: 1})[0]
    return (
        totals == [7] and status == 200,
        f"Expected 7 and 200 for a key of the healthy shard; got {totals or answer} and {status}.",
    )


judge(case)
