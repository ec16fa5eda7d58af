"""Promise H2: a victim's record describes its own flood, and other traffic over the limit has a record with a null
victim.
Trigger: the actors cannot reach one ingress over HTTP. A host gets 20,000 pps there, and its neighbour 3,000 pps
elsewhere.
Result: the only record is the neighbour's, with the other flood's size and ingress. In the control HTTP works."""
from record_site import DNS, LIMIT, Site, plotted, shares
from actions_rig import CONTROL, replica, run


def main(root):
    site = Site(root, LIMIT, replicas=5).up()
    if not CONTROL:
        site.block([replica(i) for i in range(3)], [replica(4)], "tcp")
    large = site.flood("10.0.1.8", 20000, via=[4], **DNS)
    site.burst("10.0.1.7", 3000, 6, via=[3])
    large.kill()
    found = {one["victim"]: one for one in site.ended()}
    top, share = max(plotted(found["10.0.1.7"])), shares(found["10.0.1.7"]).get(4, 0)
    return (
        len(found) < 2 or top > 10000,
        (
            f"expected two records, one of 3,000 pps for 10.0.1.7; got {len(found)}, "
            f"and that one has {top:.0f} pps, {share} of it through replica 4"
        ),
    )


run(main)
