"""P11: a ban ends only once its flood's ingresses have been heard without the flood for `linger_ms`.

A host's steady flood is banned under a window of 20 s. Its ingress's datagrams are then lost for 8 s. The windows that
hold the gap read too low, and the ban is lifted, while `status` still calls the ingress silent. With --control no
datagram is lost, and the ban stays.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "lib"))
from actions_rig import CONTROL, Site, now, replica, run, sleep, until  # noqa: E402

RULES = """[detect]
host_pps = 1000
window_ms = 20000
[actions]
json_lines = "actions.jsonl"
linger_ms = 5000
"""
HOST = "10.0.2.7"


def main(root):
    site = Site(root, RULES, speakers=(), aggregators=1).up()
    site.flood(HOST, 1200, via=[3], catch_up=0.5)
    assert until(lambda: site.bans(0) == [f"{HOST}/32"] or sleep(0.2), 40), "the flood is not banned"
    sleep(20)  # The first proof of a long window holds a ban for about this long by itself.
    if not CONTROL:
        site.block([replica(3)], site.nodes("switch"), "udp")
    sleep(8)
    site.heal()
    healed, lifted, seen = now(), [], None
    while now() < healed + 20:
        sleep(0.25)
        if site.bans(0) == []:
            lifted.append(now() - healed)
            status = site.status(replica(0))
            seen = seen or f"active alerts {status['metrics']['alerts_active']}, causes {status['detection']['causes']}"
    got = f"it was gone from {lifted[0]:.1f} to {lifted[-1]:.1f} s after the cut, with {seen}" if lifted else "it did"
    return lifted, f"expected the ban to stay through its steady flood; {got}"


run(main)
