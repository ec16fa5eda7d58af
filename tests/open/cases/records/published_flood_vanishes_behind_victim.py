"""Promise H2: an alert whose other traffic was over the limit too has a record with a null victim, and a victim's
record has its own flood.
Trigger: a client publishes 500,000 pps for a /24 for 12 s. For 2 s of that time, one host in it gets 3,000 pps of
packets.
Result: the only record is the host's, with the peak and length of the published flood. In the control the host is in
another /24."""
import time
from record_site import LIMIT, Site
from actions_rig import CONTROL, replica, run
from nodes import sleep
import threading


def main(root):
    site = Site(root, LIMIT).up()
    threading.Timer(4, site.burst, ["10.0.2.7" if CONTROL else "10.0.1.7", 3000, 2]).start()
    since = began = time.time()
    while since < began + 12:
        sleep(0.1)
        to = time.time()
        packets = int(500000 * (to - since))
        site.call(
            replica(3),
            f"/v1/publish?from={since:.3f}&to={to:.3f}",
            {"counts": [{"prefix": "10.0.1.0/24", "bytes": 100 * packets, "packets": packets}]},
        )
        since = to
    found = [(one["victim"], one["peak"]["packets_per_s"], one["duration_ms"]) for one in site.ended()]
    assert any(victim for victim, _, _ in found), found
    return (
        all(victim for victim, _, _ in found) or any(victim and peak > 50000 for victim, peak, _ in found),
        f"expected a host's flood of 3,000 pps for 2 s, and another of 500,000 pps; got (victim, peak, ms) {found}",
    )


run(main)
