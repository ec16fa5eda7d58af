"""Promise: `host_pps` limits each host in a tracked prefix, and P8 and P9 hold for it (D18, W8).
Trigger: one address is tracked as a /32, and a client publishes 100 times `host_pps` for it, with exact times.
Result: the answers say `in_rates`, no alert comes, and status says `full`. The control sets `pps` in place of
`host_pps`.
"""
from flags_rig import CONTROL, Site, run, said
from nodes import sleep

LIMIT, HOST = 10_000, "10.0.1.7/32"


def case(root):
    site = Site(root, f"[detect]\n{'pps' if CONTROL else 'host_pps'} = {LIMIT}").up()
    code, text = site.cli("prefixes", "add", HOST)
    assert code == 0, text
    sleep(3)
    seen = site.watch(1)
    site.exact(0, {HOST: 100 * LIMIT}, 8)
    full, _, causes = said(seen)
    alerts = site.alerts(1)
    return (
        not alerts and full > 0.4,
        (
            f"expected an alert or host_limits; got {len(alerts)} alerts; status was full in {full:.0%} of the looks,"
            f" causes {causes}"
        ),
    )


run(case)
