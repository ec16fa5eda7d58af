"""Promise Q7 and docs/access.md: the page shows the cluster only to the holder of a token.
Trigger: a report on an attack is open when its reader's token is removed.
Result: the page hides all else, but the report stays on top, and blocks the form for a new token. The control closes
it first."""
from record_site import LIMIT, Page, Site, until
from actions_rig import CONTROL, run
from nodes import sleep


def main(root):
    site = Site(root, LIMIT).up()
    token = site.must("tokens", "add", "guest", "--role", "read").split()[0]
    site.must("apply")
    site.burst("10.0.1.7", 5000, 1)
    site.ended()
    page = Page(site, token)
    assert until(lambda: page.find("#attacks button"), 10), "no attack is listed"
    page.click("#attacks button")
    assert "10.0.1.7" in page.text("#report")
    if CONTROL:
        page.click("#report-close")
    site.must("tokens", "remove", "guest")
    site.must("apply")
    assert until(lambda: page.text("#sign-in"), 15), "the page did not ask for a token"
    sleep(2)
    shown = page.text("#report")
    return shown, f"expected only the form for a token; got the report {shown[:40]!r}"


run(main)
