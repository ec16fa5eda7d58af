"""Promises U3 and U4: an unban's answer has the end of the exemption, after which a flood is banned again.
Trigger: a /24 is exempt. A host in it is banned by hand, and unbanned for 2 s. It is then flooded.
Result: the answer says that it is exempt for 2 s, with no warning, but it is not banned for ten minutes. The control
has no exempt /24."""
from ban_site import LIMIT, ROUTES, Site, seconds_until, until
from actions_rig import CONTROL, run
from nodes import sleep


def main(root):
    site = Site(root, LIMIT + ROUTES).up()
    if not CONTROL:
        site.must("ban", "10.0.1.0/24")
        site.must("unban", "10.0.1.0/24")
    site.must("ban", "10.0.1.7")
    code, answer = site.order("unban", "10.0.1.7", for_ms=2000)
    if "warning" in answer or seconds_until(answer["exempt_until"]) > 10:
        return False, f"the answer told of the longer exemption: {answer}"
    sleep(3)
    site.flood("10.0.1.7", 4000, catch_up=0.05)
    banned = until(site.hops, 10)
    return not banned, f"expected a ban for a flood after exempt_until in {answer}; got {site.hops()}"


run(main)
