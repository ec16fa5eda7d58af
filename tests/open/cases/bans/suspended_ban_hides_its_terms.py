"""Promise U10: an order keeps its author and reason while it stands, and /v1/bans shows them.
Trigger: a diversion by hand, with a reason and an end, is suspended because its prefix is retired.
Result: the list gives no author, reason, end or response, so the page shows "an operator" and "when unbanned". The
control retires nothing."""
from ban_site import LIMIT, ROUTES, SCRUB, Site, until
from actions_rig import CONTROL, run


def main(root):
    site = Site(root, LIMIT + ROUTES + SCRUB).up()
    site.must("ban", "10.0.1.0/24", "--response", "scrub", "--for", "2h", "--reason", "ticket 4471")
    if not CONTROL:
        site.must("prefixes", "retire", "10.0.1.0/24")
        assert until(lambda: site.ban_of("10.0.1.0/24", "suspended"), 10), "it was not suspended"
    entry = site.ban_of("10.0.1.0/24", "bans" if CONTROL else "suspended")
    missing = [field for field in ("by", "reason", "ends", "response") if not entry.get(field)]
    return bool(missing), f"expected by, reason, ends and response; got {entry}"


run(main)
