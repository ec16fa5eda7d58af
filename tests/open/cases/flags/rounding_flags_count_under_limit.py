"""Promise: a measured rate is a lower bound, and a flag always means that some window truly passed the limit (D3).
Trigger: the limit of 300,000 pps allows 6,000 packets in a window, and a prefix gets 5,990 packets in all.
Result: it is flagged, with a rate of 300,800 pps. The control sends 5,980, which are rounded down.
"""
import time
from flags_rig import CONTROL, Site, run
from nodes import P, sleep


def case(root):
    site = Site(root, "[detect]\npps = 300000").up()
    site.send(0, {P(1): 5980 if CONTROL else 5990, P(2): 12000}, moment := time.time(), moment)
    sleep(1.5)
    assert site.alerts(1, prefix=P(2)), "a real flood was not flagged"
    rates = [round(a["rate"]["packets_per_s"]) for a in site.alerts(1, prefix=P(1))]
    return rates, f"expected no alert for at most 299,500 pps against 300,000; got alerts with the rates {rates}"


run(case)
