"""Promise A6, and the gauge's own help: a group's sum bans nothing, and actions_in_force counts the bans in force.
Trigger: a group's sum passes its limit, with no on_sum. Result: the gauge is 1, and no ban is listed. The control
has no flood."""
import re

from ban_site import Site, group, until
from actions_rig import CONTROL, replica, run
from nodes import sleep


def main(root):
    site = Site(
        root, f'[actions]\njson_lines = "{root}/lines"\n' + group("acme", "10.0.4.0/22", sum_pps=1000), speakers=()
    ).up()
    if not CONTROL:
        site.flood("10.0.4.0/22", 3000)
        assert until(lambda: site.lines("lines"), 10), "the sum was not flagged"
    sleep(2)
    gauge = sum(
        int(n)
        for i in range(3)
        for n in re.findall(r"(?m)^\w*actions_in_force\S* (\d+)", site.call(replica(i), "/metrics")[1]["text"])
    )
    return gauge != len(site.bans()), f"expected actions_in_force to be {len(site.bans())}; got {gauge}"


run(main)
