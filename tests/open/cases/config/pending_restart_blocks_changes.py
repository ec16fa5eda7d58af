"""Promise: limits and renamed or retired replicas take effect at once, or the change is refused whole (Y2, Y3).

Trigger: a key of one replica that needs a restart has been applied, and the nodes have not restarted yet.
Then an actor is renamed, and the limit is lowered.
Result: `apply` exits with 0, but no replica takes the rules, so a flood of 20 times the new limit is not flagged.
"""
from site_rig import ACTING, CONTROL, PREFIXES, Site, edit, run, verdict


def main(root):
    site = Site(root, replicas="abcd", rules=ACTING + 'actors = ["in0", "in1", "in2"]\n').found()
    if not CONTROL:
        edit(site.file, 'name = "in3"', 'name = "in3"\nserves_peers = false')
    site.must("apply")
    edit(site.file, '"in1"', '"lon1"')
    edit(site.rules, '"in1"', '"lon1"')
    edit(site.rules, "100000", "1000")
    code = site.cli("apply")[0]
    site.flood("replica@0", PREFIXES[0], 20000, 2)
    flagging = [n for n in site.nodes(role="replica") if site.alerts(n)]
    return verdict(
        code == 1 or len(flagging) == 4,
        "a refusal, or an alert at 4 replicas",
        f"exit {code}, and an alert at {len(flagging)}",
    )


run(main)
