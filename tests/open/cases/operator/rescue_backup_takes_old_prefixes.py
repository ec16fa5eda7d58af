"""Promises K1, K2 and R16: with all three folders lost, a backup from a replica has the changes of prefixes.
Trigger: replica 0 reaches the switches but not the witnesses, while one prefix is added and another retired. Then the
witnesses' folders are lost, and the operator takes a backup and restores it. In the control replica 0 reaches them.
Result: the backup comes from replica 0, and states a time after both changes. Both are undone, though replica 1 had
them.
"""
from time import sleep

from operator_rig import CONTROL, FIRST, Site, ip, main

NEW = "198.51.100.0/24"


def case():
    site = Site("--switches", "192.0.2.6,192.0.2.7", "--replicas", "192.0.2.4,192.0.2.5", hosts=7)
    witnesses = site.nodes("witness")
    routes = [] if CONTROL else [f"blackhole {site.address(host)}" for host in (1, 2, 3)]
    for route in routes:
        ip(f"route add {route}", site.on(4))
    site.do("prefixes", "add", NEW, ok=True)
    site.do("prefixes", "retire", FIRST, ok=True)
    sleep(2)
    # Replica 1 loses sight of the witnesses a moment sooner. Otherwise chance decides which replica is asked.
    site.cut(5)
    sleep(0.3)
    site.lose(*witnesses)
    site.mend(5)
    sleep(1)
    assert site.publish("replica@1", FIRST, 1)[0] == 404, "replica 1 lacks the changes, or does not answer"
    backup = site.do("backup", "one")
    if backup.returncode:
        return False, "backup refused"
    for route in routes:
        ip(f"route del {route}", site.on(4))
    site.start(*witnesses)
    site.do("restore", "one", ok=True)
    site.wait()
    got = [site.publish("replica@1", prefix, 1)[0] for prefix in (NEW, FIRST)]
    return got != [200, 404], f"expected 200 for the added prefix and 404 for the retired one; got {got}. {backup.text}"


main(case)
