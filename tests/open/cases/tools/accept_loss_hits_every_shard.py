"""Promises R6 and R11: `accept-loss` gives nothing up where witnesses only wait for replicas.
Trigger: after a power cut, shard 0 waits for replicas, and `status` advises `accept-loss`. The disks of shard 1 are
merely not mounted. The control has them mounted.
Result: the command has no way to name a shard, and begins an empty history in shard 1 too, without saying so.
"""
from time import sleep
from toolrig import CONTROL, FIRST, LAST, ROOT, Site, main, until


def case():
    site = Site("--shards", 2)
    site.save("replica@0", FIRST, 10)
    site.save("replica@0", LAST, 1000)
    sleep(1.5)
    site.kill(*site.nodes())
    hidden = [] if CONTROL else site.nodes("witness")[3:]
    for node in hidden:
        site.folder(node).rename(ROOT / node)
    site.start(*site.nodes("switch", "witness"))
    assert until(lambda: "enough replicas" in " ".join(site.problems("witness@0")), 15), "shard 0 does not wait"
    sleep(2)
    done = site.do("accept-loss")
    site.ready(*site.nodes("witness"), seconds=10)
    site.start(*site.nodes("replica"))
    total = site.total("replica@0", LAST, seconds=12)
    return (
        isinstance(total, int) and total != 1000,
        f"expected 1000 or a refusal in shard 1; the command exited with {done.returncode}, and the total is {total}",
    )


main(case)
