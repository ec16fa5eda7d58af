"""Promises U3 and U4: an unban exempts for its stated time, and only another unban with --for moves the end.
Trigger: an address is exempt for 30 days. While two witnesses are down, someone sends a plain unban for it.
Result: the exemption now ends in ten minutes. In the control the witnesses are up, and that unban gets 404."""
from ban_site import LIMIT, Site, seconds_until, until
from actions_rig import CONTROL, run


def main(root):
    site = Site(root, LIMIT + f'[actions]\njson_lines = "{root}/lines"\n', speakers=()).up()
    site.must("ban", "10.0.1.7")
    site.must("unban", "10.0.1.7", "--for", "720h")
    away = [] if CONTROL else site.nodes("witness")[:2]
    site.kill(*away)
    code, _ = site.order("unban", "10.0.1.7")
    site.start(*away)
    assert until(lambda: site.listing()["fresh"], 30), "the list never became fresh"
    left = seconds_until(site.ban_of("10.0.1.7/32", "exemptions")["ends"])
    return (
        left < 700 * 3600,
        f"expected the exemption to have 720 h left; after an answer of {code} it has {left / 3600:.2f} h",
    )


run(main)
