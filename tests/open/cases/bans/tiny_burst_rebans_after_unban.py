"""Promises U3 and U7: after an unban, the next ban needs new proof, and no proof from before the unban bans again.
Trigger: a host limit has confirm_ms = 30000. A flood is banned and ends, and is unbanned for 2 s. Later the host
gets a burst of 0.1 s.
Result: it is banned again, on the flood from before the unban. In the control the same figure is the prefix's limit."""
from ban_site import ROUTES, Site, until
from actions_rig import CONTROL, run
from nodes import sleep


def main(root):
    site = Site(
        root, f"[detect]\n{'pps' if CONTROL else 'host_pps'} = 300\n[actions]\nconfirm_ms = 30000\n" + ROUTES
    ).up()
    site.send("10.0.1.7", 6000, 18000)
    assert until(site.hops, 10), "nothing was banned"
    sleep(4)
    site.must("unban", "10.0.1.7", "--for", "2s")
    sleep(5)
    assert not site.hops(), "the unban did nothing"
    site.send("10.0.1.7", 1000, 100)
    until(site.hops, 6)
    return (
        bool(site.hops()),
        f"expected no ban for 100 packets since the unban, where 9,000 are allowed; got {site.hops()}",
    )


run(main)
