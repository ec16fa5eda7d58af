"""Promises D15 and H3: each ingress has its share of the whole flood.
Trigger: a host gets 2,000 pps through a mirrored port, and 18,000 pps through a router that exports a NetFlow record
each second.
Result: the record gives the mirrored port most of the flood. In the control both are mirrored ports."""
from record_site import LIMIT, NETFLOW, Site, shares
from actions_rig import CONTROL, run


def main(root):
    site = Site(root, LIMIT, NETFLOW).up()
    site.idle(3)
    for third in (1, 2, 3):
        host = f"10.0.{third}.7"
        senders = [site.flood(host, 2000, via=[0], catch_up=0.05)] + (
            [site.flood(host, 18000, via=[3], catch_up=0.05)] if CONTROL else []
        )
        for _ in range(8):
            site.idle(1)
            if not CONTROL:
                site.export((host, 18000, 1))
        for sender in senders:
            sender.kill()
    site.idle(6)
    got = [shares(one).get(3, 0) for one in site.ended() if one["victim"]]
    return min(got) < 0.7, f"expected replica 3 to have 0.9 of each attack; got {got}"


run(main)
