"""Promises U1 and U3: a ban by hand lasts until its time is up, and after an unban the next ban needs proof from
later traffic.
Trigger: a flood is banned, ends, and is unbanned. The address is then banned by hand for 2 s.
Result: the lifted ban comes back with no traffic, and stays for the rest of linger_ms. The control has no flood."""
from ban_site import LIMIT, ROUTES, Site, until
from actions_rig import CONTROL, run
from nodes import sleep


def main(root):
    site = Site(root, LIMIT + "[actions]\nlinger_ms = 600000\n" + ROUTES).up()
    if CONTROL:
        site.must("ban", "10.0.1.7")
    else:
        site.burst("10.0.1.7", 4000, 2)
    assert until(site.hops, 10), "nothing was banned"
    sleep(6)
    site.must("unban", "10.0.1.7")
    assert until(lambda: not site.hops(), 10), "the unban did nothing"
    site.must("ban", "10.0.1.7", "--for", "2s")
    sleep(3)
    until(lambda: not site.hops(), 22)
    return (
        bool(site.hops()),
        f"expected no route 25 s after a ban of 2 s; got {site.hops()} and {site.listing()['bans']}",
    )


run(main)
