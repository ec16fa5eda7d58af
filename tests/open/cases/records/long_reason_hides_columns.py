"""docs/access.md: a reason may have 200 bytes. The page lists each ban with its routes and its end.
Trigger: one ban's reason is a ticket's address of 150 characters with no space.
Result: in a window of 1,240 pixels, the routes and the end of every ban are out of sight. The control's reason is
short."""
from record_site import ACTIONS, LIMIT, Page, Site, until
from actions_rig import CONTROL, run


def main(root):
    site = Site(root, LIMIT + ACTIONS).up()
    site.must(
        "ban",
        "10.0.1.7",
        "--reason",
        "ticket 4471" if CONTROL else "tickets.example/view/" + "0123456789abcdef" * 8 + "0",
    )
    page = Page(site)
    assert until(lambda: "10.0.1.7" in page.text("#bans"), 10)
    right = page.evaluate("document.querySelector('#bans td:last-child').getBoundingClientRect().right")
    return (
        right > page.evaluate("innerWidth"),
        f"expected the table to fit 1,240 pixels; its last column ends at {right:.0f}",
    )


run(main)
