"""Promise A2: an address is banned once its traffic within the window passes what its limit allows in it.
Trigger: window_ms is 20000, and the ingress has 15,000 pps of other traffic. A host gets twice the limit for 15 s,
or 1.5 times the allowance.
Result: it is flagged and never banned. The control asks for the same proof with confirm_ms = 20000, and bans it."""
from ban_site import ROUTES, Site, group, until
from actions_rig import CONTROL, run


def main(root):
    rules = "[detect]\npps = 500\n" + ("[actions]\nconfirm_ms = 20000\n" if CONTROL else "window_ms = 20000\n")
    site = Site(root, rules + ROUTES + group("busy", "10.0.9.0/24", pps=0)).up()
    site.flood("10.0.9.0/24", 15000, via=[3], size=60, catch_up=0.1)
    site.send("10.0.1.7", 1000, 15000)
    banned = until(site.hops, 10)
    packets = site.read(3, ["10.0.1.0/24"])[1]["10.0.1.0/24"][1]
    assert packets > 14000, f"only {packets} packets were counted"
    return (
        not banned,
        f"expected a ban for {packets} packets in 15 s, where 10,000 in 20 s are allowed; got {sorted(site.hops())}",
    )


run(main)
