"""Promise D15: an alert has `victims` and `kinds` at every replica.
Trigger: the actors restart in turn while a host is flooded.
Result: at the other replicas the alert has no victim for the rest of the flood, although the actors know it. The
control has no restarts."""
from record_site import LIMIT, Site
from actions_rig import CONTROL, replica, run
from nodes import sleep


def main(root):
    site = Site(root, LIMIT).up()
    site.flood("10.0.1.7", 5000, via=[3], catch_up=0.05)
    sleep(3)
    if not CONTROL:
        site.restart(0, 1, 2)
    sleep(6)
    assert site.attacks()[0]["victim"] == "10.0.1.7"
    (alert,) = [one for one in site.call(replica(3), "/v1/alerts")[1]["alerts"] if one["active"]]
    return (
        not alert["victims"],
        f"expected the victim 10.0.1.7; got the victims {alert['victims']}, and {len(alert['kinds'])} kinds",
    )


run(main)
