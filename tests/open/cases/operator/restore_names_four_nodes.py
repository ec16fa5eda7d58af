"""Promise K4: `restore` names the replicas that it could not reach, which the operator must restart.
Trigger: six replicas are paused during the restore. The control pauses four.
Result: it names four, "and 2 more". No option lists the rest.
"""
import signal

from operator_rig import CONTROL, Site, main


def case():
    site = Site(hosts=9, loopback=True)
    site.do("backup", "one", ok=True)
    away = site.nodes("replica")[-4 if CONTROL else -6 :]
    site.send(signal.SIGSTOP, *away)
    done = site.do("restore", "one", ok=True)
    unnamed = [node for node in away if node.replace("@", " ") not in done.text]
    return unnamed, f"expected all {len(away)} silent replicas to be named; these were not: {unnamed}"


main(case)
