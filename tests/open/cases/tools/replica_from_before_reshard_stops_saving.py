"""Promises R3 and S1: a replica that was down needs only to be started, and one node cannot stop the others' saving.
Trigger: while one ingress is down, the cluster is resharded to two shards and later back to one. That host then boots
with the cluster file that it had. The control leaves the cluster at two shards, where the replica is merely refused.
Result: its mark makes all three witnesses report lost folders, and no replica saves anything.
"""
from time import sleep
from toolrig import CONTROL, FIRST, Site, main, until


def case():
    site = Site(loopback=True, hosts=4)
    site.save("replica@3", FIRST, 10)
    sleep(1.5)
    site.hosts.remove(4)
    for shards in (2,) if CONTROL else (2, 1):
        site.stop_all()
        assert site.rebuild("reshard", "--shards", shards).returncode == 0
        others = [node for node in site.nodes() if node != "replica@3"]
        site.start(*others)
        site.wait(*others)
    site.save("replica@0", FIRST, 1)
    site.start("replica@3")
    sleep(6)

    def saves():
        return bool(until(lambda: site.publish("replica@0", FIRST, 1)[0] == 200, 12))

    first, problems = saves(), site.problems("witness@0")
    site.kill("replica@3")
    return (
        not first,
        (
            f"expected the others to go on saving; they {'do' if first else 'do not'}, and "
            f"{'do' if saves() else 'do not'} once that replica is stopped. {problems}"
        ),
    )


main(case)
