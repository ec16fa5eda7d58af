"""Promises U4 and A23: a ban by hand cancels the exemption, and victims inside a diverted prefix still get their own
bans.
Trigger: the manual's pair of commands diverts a /22 and unbans it. The /22 is then diverted again, and a host in it
is flooded.
Result: the /22 is still exempt, and the host is not banned. In the control the response does not divide the /22."""
from ban_site import LIMIT, ROUTES, SCRUB, Site, until
from actions_rig import CONTROL, run


def main(root):
    site = Site(root, LIMIT + ROUTES + (SCRUB.replace("= 24", "= 22") if CONTROL else SCRUB)).up()
    site.must("ban", "10.0.4.0/22", "--response", "scrub")
    site.must("unban", "10.0.4.0/22")
    site.must("ban", "10.0.4.0/22", "--response", "scrub")
    site.flood("10.0.5.7", 5000)
    banned = until(lambda: "10.0.5.7/32" in site.hops(), 12)
    exempt = [one["prefix"] for one in site.listing()["exemptions"]]
    return (
        not banned,
        f"expected no exemption and a blackhole for 10.0.5.7; got exemptions {exempt} and routes {sorted(site.hops())}",
    )


run(main)
