"""Promises U4 and A2: a ban by hand cancels the exemption, and victims inside a diversion get their own bans.
Trigger: 10.0.1.7 is diverted, which announces its /24. That /24 is unbanned, as the page's button does.
The same diversion is ordered again, and 10.0.1.9 is flooded.
Result: the /24 is listed as both banned and exempt, and the flood gets no ban. The control has no unban."""
from order_site import CONTROL, LIMIT, ROUTES, SCRUB, Site, run, until


def main(root):
    site = Site(root, LIMIT + ROUTES + SCRUB).up()
    site.must("ban", "10.0.1.7", "--response", "scrub")
    if not CONTROL:
        site.must("unban", "10.0.1.0/24")
    code, answer = site.order("ban", "10.0.1.7", response="scrub")
    assert code == 200, answer
    for victim in ("10.0.1.9", "10.0.2.9"):
        site.flood(victim, 4000)
    assert until(lambda: "10.0.2.9/32" in site.hops(), 20), "the flood in another /24 was not banned either"
    is_banned = until(lambda: "10.0.1.9/32" in site.hops(), 8)
    exempt = [it["prefix"] for it in site.listing()["exemptions"]]
    sentence = f"expected a route for 10.0.1.9; got {sorted(site.hops())}, with {exempt} exempt"
    return not is_banned and "warning" not in answer, sentence


run(main)
