"""Promise U3, and docs/actions.md: an order that cuts an earlier one short says so in `warning`.
Trigger: a flooded host is unbanned for a day, and then diverted to the scrubber, which announces its /24.
Result: the exemption is gone with no warning, and the host is blackholed again. The control names the /24."""
from order_site import CONTROL, LIMIT, ROUTES, SCRUB, Site, run, until

HOST = "10.0.1.7/32"


def main(root):
    site = Site(root, LIMIT + ROUTES + SCRUB).up()
    site.flood("10.0.1.7", 4000)
    assert until(lambda: HOST in site.hops(), 20), "the flood was not banned"
    site.must("unban", HOST, "--for", "24h")
    assert until(lambda: not site.hops(), 10), site.hops()
    code, answer = site.order("ban", "10.0.1.0/24" if CONTROL else HOST, response="scrub")
    assert code == 200, answer
    is_dropped = until(lambda: HOST in site.hops(), 7)
    sentence = f"expected only the diversion, or a warning; got {site.hops()} after {answer}"
    return is_dropped and "warning" not in answer, sentence


run(main)
