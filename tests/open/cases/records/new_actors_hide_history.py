"""Promises H1 and H4: the history lists the cluster's last 10,000 attacks.
Trigger: after an attack, `apply` makes other replicas the actors. The former ones keep running, with their folders.
Result: the list is empty and says that it is fresh, and `apply` gave no warning. The control keeps one former actor."""
from record_site import ACTIONS, LIMIT, Site
from actions_rig import CONTROL, run
from nodes import sleep


def main(root):
    site = Site(root, LIMIT + ACTIONS + "actors = [0, 1]\n").up()
    site.burst("10.0.1.7", 5000, 2)
    site.ended()
    said = site.apply(LIMIT + ACTIONS + "actors = [1, 2]\n")
    sleep(4)
    said += site.apply(LIMIT + ACTIONS + f"actors = [{1 if CONTROL else 2}, 3]\n")
    sleep(4)
    answer = site.history()
    return (
        answer["fresh"] and not answer["attacks"] and "history" not in said,
        f"expected the attack, or a warning; got {len(answer['attacks'])} attacks, fresh: {answer['fresh']}",
    )


run(main)
