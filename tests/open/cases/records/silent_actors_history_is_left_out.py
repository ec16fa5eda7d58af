"""Promises H1 and H5: the history lists the cluster's attacks, or says that it is not fresh.
Trigger: of two actors, one is down during an attack and returns. Later the other is cut off from the switch, but
answers over HTTP.
Result: the list is empty, and says that it is fresh. The control has no cut."""
import json
from record_site import ACTIONS, LIMIT, Site
from actions_rig import CONTROL, replica, run
from nodes import sleep


def main(root):
    site = Site(root, LIMIT + ACTIONS + "actors = [0, 1]\n").up()
    site.kill(replica(0), sig=15)
    site.burst("10.0.1.7", 5000, 2, via=[3])
    site.ended()
    site.bring_back(0)
    sleep(3)
    if not CONTROL:
        site.isolate(replica(1), "udp")
    sleep(3)
    answer = json.loads(site.must("attacks", "--json"))
    return (
        answer["fresh"] and not answer["attacks"],
        f"expected the attack, or a doubt; got {len(answer['attacks'])} attacks, fresh: {answer['fresh']}",
    )


run(main)
