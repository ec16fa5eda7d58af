"""Promises H2 and H3: a record with a null victim describes the rest of an alert's traffic. Only its times and
ingresses are the whole alert's.
Trigger: one host gets 20,000 pps, and 3,000 pps are spread over other addresses of its /24.
Result: the spread flood's plot has both, so the victim's traffic is in two plots, and this one is far over its own
peak.
In the control the host is in another /24."""
from record_site import DNS, LIMIT, Site, plotted
from actions_rig import CONTROL, run


def main(root):
    site = Site(root, LIMIT).up()
    victim = site.flood("10.0.2.7" if CONTROL else "10.0.1.7", 20000)
    site.burst("10.0.1.128/25", 3000, 3, **DNS)
    victim.kill()
    (rest,) = [one for one in site.ended() if one["victim"] is None and one["prefix"] == "10.0.1.0/24"]
    top, peak = max(plotted(rest)), rest["peak"]["packets_per_s"]
    packets = [to for _, to, _ in site.sample(name=rest["sample"])]
    return (
        top > 6000,
        (
            f"expected a plot of about 3,000 pps; got up to {top:.0f} pps, beside a peak of {peak:.0f} pps, "
            f"and {packets.count('10.0.1.7')} of its {len(packets)} packets are the other host's"
        ),
    )


run(main)
