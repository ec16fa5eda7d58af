"""Promises U3 and A5: over_limit and status name an exempt prefix that is over its limit, and status says why a
flood has no ban.
Trigger: one host is exempt, and gets no traffic. With ban_prefixes, a flood is spread over the rest of its /24.
Result: the list and status say that the idle host is over its limit. In the control the flood is on another /24."""
from ban_site import LIMIT, ROUTES, Site
from actions_rig import CONTROL, run
from nodes import sleep
from traffic import ETHERNET, NTP, packet


def main(root):
    site = Site(root, LIMIT + "ban_prefixes = true\n" + ROUTES).up()
    site.must("ban", "10.0.1.7")
    site.must("unban", "10.0.1.7")
    frames = [ETHERNET + packet(f"10.0.{1 + CONTROL}.{i * 37 % 256}", **NTP) for i in range(256) if i * 37 % 256 != 7]
    site.flood(None, 4000, frames=frames, catch_up=0.05)
    sleep(8)
    said = [line for line in site.problems() if "10.0.1.7/32 is over its limit" in line]
    return bool(said), f"expected status not to say that a host with no traffic is over its limit; it says {said}"


run(main)
