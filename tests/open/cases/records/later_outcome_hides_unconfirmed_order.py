"""docs/actions.md: an order that gets 504 is not safe, and the page says that it is not confirmed.
Trigger: the operator bans one address while two witnesses are paused, and a second one as they return.
Result: the second's success replaces the warning about the first. The control gives no second order."""
from record_site import ACTIONS, LIMIT, Page, Site, until
from actions_rig import CONTROL, run


def main(root):
    site = Site(root, LIMIT + ACTIONS).up()
    page, witnesses = Page(site), site.nodes("witness")[1:]
    site.signal(19, *witnesses)
    page.type("#ban-prefix", "10.0.1.7\n")
    assert until(lambda: "not confirmed" in page.text("body"), 20), page.text("#outcome")
    site.signal(18, *witnesses)
    if not CONTROL:
        page.type("#ban-prefix", "10.0.2.7\n")
        assert until(lambda: "10.0.2.7/32 was banned" in page.text("body"), 20), page.text("#outcome")
    return (
        "not confirmed" not in page.text("body"),
        f"expected the warning about 10.0.1.7 to stay; got {page.text('#outcome')[:90]!r}",
    )


run(main)
