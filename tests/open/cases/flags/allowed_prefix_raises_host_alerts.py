"""Promise: traffic to `allow` raises no alert, and limits for hosts and kinds do not apply there (D11, D18).
Trigger: `allow` names a whole tracked prefix, and a host in it gets three times `host_pps`.
Result: every replica flags the host, and its prefix under a limit on UDP. The control allows only the host's address.
"""
from flags_rig import CONTROL, Site, at, flow, host, run
from nodes import P

LIMIT = 5000


def case(root):
    site = Site(
        root,
        (
            f'[detect]\nhost_pps = {LIMIT}\nallow = ["{host(1) if CONTROL else P(1)}"]\n'
            f'[[detect.limit]]\nmatch = {{ protocol = "udp" }}\npps = {LIMIT}'
        ),
    )
    site.capture(0, flow(host(0), 200, 0, 10) + flow(host(1), 3 * LIMIT, 1, 3) + flow(host(2), 3 * LIMIT, 1, 3))
    at(site.up().play() + 5)
    assert site.alerts(1, prefix=P(2)), "the flood outside allow was not flagged"
    alerts = [a["prefix"] for a in site.alerts(1) if a["prefix"].startswith("10.0.1.")]
    return alerts, f"expected no alert for allowed traffic; got {alerts}"


run(case)
