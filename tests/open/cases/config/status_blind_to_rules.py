"""Promise: `status` names any node that does not run by the latest revision, and weakened detection is reported (Y6,
P9).

Trigger: a higher limit is written into the rules and copied with `push_config`, but never applied. One replica
restarts.
Result: that replica flags no flood of 20 times the applied limit. It reports the same revision and full detection.
"""
import re
from site_rig import CONTROL, PREFIXES, Site, edit, run, sleep, verdict


def main(root):
    site, node = Site(root, replicas="abcd", rules="version = 1\n[detect]\npps = 1000\n").found(), "replica@3"
    site.must("apply")
    if not CONTROL:
        edit(site.rules, "1000", "1000000")
    site.push()
    site.kill(node)
    site.start(node)
    site.need_ready()
    sleep(4)
    before = site.problems()
    site.flood("replica@0", PREFIXES[0], 20000, 2)
    assert site.alerts("replica@0")
    problems = [p for p in before + site.problems() if re.search("rules|limits|revision|file", p, re.I)]
    return verdict(
        bool(site.alerts(node) or problems),
        "an alert at replica 3, or a line in `status`",
        f"the alerts {site.alerts(node)}, revision {site.status(node)['revision']}, and the problems {problems}",
    )


run(main)
