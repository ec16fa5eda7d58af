"""Promises H1 and Q7: a search lists the attacks that fit it, and the page marks what is not current.
Trigger: one actor does not answer over HTTP, so a search takes 2 s. The operator searches for a prefix that was
never attacked.
Result: meanwhile another prefix's attack stands under the new search, with no mark. In the control the actor
answers."""
from record_site import LIMIT, Page, Site, until
from actions_rig import CONTROL, replica, run


def main(root):
    site = Site(root, LIMIT).up()
    site.burst("10.0.1.7", 5000, 1)
    site.ended()
    page, section = Page(site), "document.getElementById('attacks').closest('section').outerHTML"
    assert until(lambda: "10.0.1.7" in page.text("#attacks"), 10)
    before = page.evaluate(section)
    page.evaluate(f"addEventListener('submit', () => setTimeout(() => (window.later = {section}), 1500))")
    if not CONTROL:
        site.block([replica(3)], [replica(0)], "tcp")
    page.type("#attack-prefix", "10.0.2.0/24\n")
    assert until(lambda: page.evaluate("window.later"), 10)
    is_same = page.evaluate("window.later") == before
    return (
        is_same,
        f"expected no attack after 1.5 s, or a sign that the search goes on; the list had {'not ' * is_same}changed",
    )


run(main)
