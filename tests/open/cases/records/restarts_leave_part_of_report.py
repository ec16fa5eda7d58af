"""Promises H2, H3 and D15: the plot, the packets and the shares are of the whole attack.
Trigger: the actors restart in turn during a flood, so that two always watch. It comes through replica 0 from port 123,
and after the restarts, for as long again, through replica 1 from port 53.
Result: the record has the whole length, but its shares, its plot and its pcap file are of one part. The control has
no restarts."""
from record_site import ACTIONS, DNS, LIMIT, Site, plotted, shares
from actions_rig import CONTROL, run
from nodes import now, sleep


def main(root):
    site = Site(root, LIMIT + ACTIONS + "actors = [2, 3, 4]\n", replicas=5).up()
    first, began = site.flood("10.0.1.7", 5000, via=[0], catch_up=0.02), now()
    sleep(8)
    if not CONTROL:
        site.restart(2, 3, 4)
    half = now() - began
    first.kill()
    site.burst("10.0.1.7", 5000, half, via=[1], **DNS)
    found = site.ended(prefix="10.0.1.7")
    assert len(found) == 1, [(one["victim"], one["started"], one["ended"]) for one in found]
    attack = found[0]
    steps = sum(rate > 1000 for rate in plotted(attack)) * attack["rates"]["step_ms"] / 1000
    times = [one[0] for one in site.sample(name=attack["sample"])]
    kinds = {one["source_port"]: one["share"] for one in attack["kinds"]}
    return (
        abs(shares(attack).get(0, 0) - 0.5) > 0.12 or min(steps, times[-1] - times[0]) < 1.7 * half,
        (
            f"expected equal shares, and a plot and packets over {2 * half:.0f} s; got the ingresses {shares(attack)},"
            f" the ports {kinds}, a plot over {steps:.0f} s, and packets over {times[-1] - times[0]:.0f} s"
        ),
    )


run(main)
