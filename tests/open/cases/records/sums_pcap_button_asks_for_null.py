"""Promise H3 and docs/monitoring.md: the page gives an attack's packets.
Trigger: the operator presses pcap on the alert of a group's sum.
Result: the page asks for the prefix "null", and shows an error. The control's alert is on a prefix."""
from record_site import LIMIT, Page, Site, group, until
from actions_rig import CONTROL, run


def main(root):
    site = Site(root, LIMIT if CONTROL else group("acme", "10.0.8.0/22", sum_pps=1000)).up()
    page = Page(site)
    site.flood("10.0.8.7", 5000)
    assert until(lambda: "10.0.8.7" in page.text("#alerts"), 10), "no alert"
    if not page.find("#alerts button"):
        return False, "the page offers no packets for this alert"
    page.click("#alerts button")
    saved = until(lambda: list(page.downloads.glob("*.pcap")), 8)
    return (
        not saved,
        f"expected a pcap file; got {'one' if saved else 'none'}, and the message {page.text('#outcome')!r}",
    )


run(main)
