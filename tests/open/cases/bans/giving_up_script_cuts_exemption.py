"""Promises U3 and U4: an unban exempts for its stated time, and only another unban with --for moves the end.
Trigger: an address is unbanned for 30 days, and its unban script fails. The operator gives up on it with a plain
`unban`, as status advises.
Result: the exemption now ends in ten minutes. In the control the script works."""
from ban_site import LIMIT, Site, seconds_until, until
from actions_rig import CONTROL, run
from nodes import sleep


def main(root):
    site = Site(root, LIMIT, speakers=())
    script = site.script("notify", f'echo "$4" >> calls\n[ "$4" = ban ] || exit {0 if CONTROL else 1}')
    site.rules(LIMIT + f'[actions.script]\npath = "{script}"\n')
    site.up().must("ban", "10.0.1.7")
    assert until(lambda: site.lines("calls"), 10)
    site.must("unban", "10.0.1.7", "--for", "720h")
    sleep(5)
    site.cli("unban", "10.0.1.7")
    left = seconds_until(site.ban_of("10.0.1.7/32", "exemptions")["ends"])
    return left < 700 * 3600, f"expected the exemption to have 720 h left; it has {left / 3600:.2f} h"


run(main)
