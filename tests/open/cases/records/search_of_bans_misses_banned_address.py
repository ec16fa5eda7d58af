"""docs/monitoring.md: the page searches the bans. Its field says "Find an address".
Trigger: among over 100 bans, the operator looks for an address inside a banned /24, and for a banned IPv6 address
spelt in full.
Result: the page says "None matches". The control types each ban as it is listed."""
from record_site import ACTIONS, LIMIT, Page, Site, until
from actions_rig import CONTROL, replica, run


def main(root):
    site = Site(root, LIMIT + ACTIONS).up()
    for prefix in ["10.0.1.0/24", "2001:db8::7"] + [f"10.0.2.{i}" for i in range(100)]:
        code, answer = site.call(replica(0), "/v1/ban", {"prefix": prefix}, timeout=20)
        assert code == 200, answer
    page, missed = Page(site), []
    typed = ["10.0.1.0/24", "2001:db8::7"] if CONTROL else ["10.0.1.7", "2001:0db8:0:0:0:0:0:7"]
    for text, ban in zip(typed, ["10.0.1.0/24", "2001:db8::7/128"]):
        page.type("#ban-search", text)
        missed += [text] * (not until(lambda: ban in page.text("#bans"), 2))
    return missed, f"expected a ban for each of {typed}; got none for {missed}"


run(main)
