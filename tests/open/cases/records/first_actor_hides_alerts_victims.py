"""Promise D15: an alert gains `victims` and `kinds` at every replica.
Trigger: the first actor cannot reach the flood's ingress over HTTP. The other two can, and have the victim.
Result: the alert has no victim, although the history names it. In the control the last actor is cut off instead."""
from record_site import LIMIT, Site
from actions_rig import CONTROL, replica, run
from nodes import sleep


def main(root):
    site = Site(root, LIMIT).up()
    site.block([replica(2 if CONTROL else 0)], [replica(3)], "tcp")
    site.flood("10.0.1.7", 5000, via=[3], catch_up=0.05)
    sleep(6)
    assert site.history(1)["attacks"][0]["victim"] == "10.0.1.7"
    (alert,) = [one for one in site.call(replica(1), "/v1/alerts")[1]["alerts"] if one["active"]]
    return not alert["victims"], f"expected the victim 10.0.1.7; got {alert['victims']}"


run(main)
