"""Promises V2, R16 and K12: a change of prefixes that exits with 0 is saved, and stays until another command undoes it.
Trigger: a cluster of 0.6.1 is upgraded while the ingress with the latest file of prefix changes is down. The operator
adds a prefix and retires another. Then that ingress starts. In the control it starts before the two commands.
Result: the old file's lines are applied after the commands. The added prefix is retired, and the retired one tracked.
"""
from time import sleep

from operator_rig import CONTROL, Upgraded, main

ADDED, RETIRED = "203.0.113.32/28", "192.0.2.0/24"


def case():
    site = Upgraded(changes=3, up_to_date=["replica@1"])

    def start(*nodes):
        site.start(*nodes)
        site.wait(*nodes)

    def answers():
        return [site.publish("replica@0", prefix, 1)[0] for prefix in (ADDED, RETIRED)]

    start(*[node for node in site.nodes() if node != "replica@1"])
    print(site.problems("replica@0"))
    if CONTROL:
        start("replica@1")
    site.do("prefixes", "add", ADDED, RETIRED, ok=True)
    site.do("prefixes", "retire", RETIRED, ok=True)
    assert answers() == [200, 404]
    if not CONTROL:
        start("replica@1")
    sleep(2)
    got = answers()
    return got != [200, 404], f"expected 200 for the added prefix and 404 for the retired one; got {got}"


main(case)
