"""Promise Q7: the page turns stale figures grey and says why.
Trigger: 25 floods go on, and the operator turns to the second page of attacks. Then all of them end.
Result: 20 s later that page still calls them active, under a green badge. The control stays on the first page."""
from record_site import LIMIT, Page, Site, until
from actions_rig import CONTROL, run
from nodes import sleep
from traffic import ETHERNET, NTP, packet


def main(root):
    site = Site(root, LIMIT).up()
    page = Page(site)
    sender = site.flood(
        "", 60000, frames=[ETHERNET + packet(f"10.0.{third}.7", **NTP) for third in range(1, 26)], catch_up=0.02
    )
    assert until(lambda: "of 25" in page.text("#attack-range"), 20), page.text("#attack-range")
    if not CONTROL:
        page.click("#attack-next")
    sender.kill()
    site.ended()
    sleep(20)
    assert until(lambda: page.text("#freshness").startswith("Fresh"), 20), page.text("#freshness")
    active, doubt = page.text("#attacks").count("active"), page.text("#attacks-stale")
    return (
        active and not doubt,
        f"expected no active attack, or a doubt; got {active} active, and the badge {page.text('#freshness')!r}",
    )


run(main)
