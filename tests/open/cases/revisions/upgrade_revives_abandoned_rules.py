"""Promise: an upgrade keeps the cluster's limits (CHANGELOG.md).

Trigger: under 0.9.0 a cluster is resharded, has its first `apply`, and the resharding is undone. A new limit is then
copied to the hosts and reloaded. All nodes are upgraded.
Result: the replicas go back to the limit of the abandoned history.
"""
import shutil
from releases import last_release
from resharding import reshard, undo, while_stopped
from site_rig import CONTROL, PREFIXES, Site, edit, run, sleep, until, verdict


def is_flagged(site):
    return until(lambda: site.flood("replica@0", PREFIXES[0], 20000, 1) or site.alerts("replica@0"), 8)


def main(root):
    with last_release():
        site = Site(root, witnesses="aaa", rules="version = 1\n[detect]\npps = 9000000\n").found()
        while_stopped(site, reshard)
        if not CONTROL:
            site.must("apply")
        while_stopped(site, undo)
        edit(site.rules, "pps = 9000000", "pps = 1000")
        for host in "abc":
            shutil.copy(site.rules, site.etc(host))
        site.must("reload")
        assert is_flagged(site)
    while_stopped(site, lambda site: None)
    sleep(3)
    held = is_flagged(site)
    revision = site.status("replica@0")["revision"]
    return verdict(held, "an alert at 20 times the limit", f"{'one' if held else 'none'}, under revision {revision}")


run(main)
