"""Promise H3 and docs/actions.md: /v1/sample?prefix= gives the packets of the latest attack.
Trigger: a host is attacked from port 123. The first actor is down while it is attacked again from port 53, and then
returns.
Result: with every node healthy, the call gives the first attack's packets. In the control the actor stays up."""
from record_site import DNS, LIMIT, Site
from actions_rig import CONTROL, replica, run
from nodes import sleep


def main(root):
    site = Site(root, LIMIT).up()
    site.burst("10.0.1.7", 5000, 2, via=[3])
    site.ended()
    if not CONTROL:
        site.kill(replica(0), sig=15)
    site.burst("10.0.1.7", 5000, 2, via=[3], **DNS)
    assert len(site.ended(prefix="10.0.1.7")) == 2
    if not CONTROL:
        site.bring_back(0)
    sleep(3)
    ports = {port for _, _, port in site.sample(prefix="10.0.1.0/24")}
    return ports != {53}, f"expected packets from port 53; got packets from {ports}"


run(main)
