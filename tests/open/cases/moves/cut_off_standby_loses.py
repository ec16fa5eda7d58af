"""I11, I12: an owner that stops cleanly hands its routers to their standby, and a move reports what it left out.

Trigger: the standby runs and hears the router, but cannot reach the witnesses for 12 s. The owner gets SIGTERM then.
Result: the owner exits with 0. The traffic from then until the standby has the router is in no total, and no replica
reports it as left out.
With --control the standby is paused for that time instead.
"""

import signal
import subprocess
import time

from fleet import Sflow, declare, listeners
from inputs_site import CONTROL, Site, Stream, give_up, verdict

site = Site()
exporter = declare("edge", "127.1.0.1", "sflow", owner=0, standby=1)
site.init(["10.0.0.0/24"], "[detect]\npps = 100000", listeners(2, ("sflow",)) + exporter, replicas=2)
site.start()
CUT = """table ip cut { chain in { type filter hook input priority 0;
ip saddr 127.0.0.11-127.0.0.13 ip daddr 127.0.0.22 meta l4proto udp drop; }; }"""


def set_away(is_away: bool) -> None:
    if CONTROL:
        site.nodes["replica", 1].send_signal(signal.SIGSTOP if is_away else signal.SIGCONT)
    else:
        subprocess.run(["nft", "-f", "-"], input=CUT if is_away else "delete table ip cut", text=True, check=True)


router = Sflow("127.1.0.1", to=(0, 1))
stream = Stream(lambda: router.send("10.0.0.9"), 100)
time.sleep(3)
set_away(True)
ends = time.monotonic() + 12
owner = site.nodes.pop(("replica", 0))
owner.terminate()
status = owner.wait(40)
time.sleep(max(ends - time.monotonic(), 0))
set_away(False)
time.sleep(6)
stream.per_second = 0
time.sleep(1.5)
if not site.metric("traffic_matched", 1):
    give_up("the standby never took the router")
lost, reported = stream.sent - site.total("10.0.0.0/24", 1)[1], site.metric("traffic_left_out_packets", 1)
verdict(
    status == 0 and lost > reported,
    f"expected all {stream.sent} packets counted or reported; the owner exited with {status}, {lost} were lost, and"
    f" {reported} were reported",
)
