"""Promises H2, H3 and D15: a victim's record describes its own flood, and `peak` shows the attack's size.
Trigger: a host with a busy neighbour gets 2,000 pps for 3 s, with 10,000 pps more for 0.3 s in the middle.
Result: its peak is far under the highest step of its own plot. The control has no neighbour."""
from record_site import LIMIT, Site, plotted
from actions_rig import CONTROL, run
from nodes import sleep
from traffic import WEB


def main(root):
    site = Site(root, LIMIT).up()
    for third in (1, 2, 3):
        senders = [
            site.flood(f"10.0.{9 if CONTROL else third}.5", 500, **WEB),
            site.flood(f"10.0.{third}.7", 2000, catch_up=0.02),
        ]
        sleep(1.7)
        site.burst(f"10.0.{third}.7", 10000, 0.3)
        sleep(1)
        for sender in senders:
            sender.kill()
    pairs = [(one["peak"]["packets_per_s"], max(plotted(one))) for one in site.ended() if one["victim"]]
    assert len(pairs) == 3, pairs
    return (
        any(peak < 0.7 * top for peak, top in pairs),
        f"expected no peak under its own plot; got peaks and highest steps of {pairs} pps",
    )


run(main)
