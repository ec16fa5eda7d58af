"""Promise: while the witnesses are down, an edit of the last applied folder revokes a token (docs/apply.md).

Trigger: the cluster is resharded, a limit is applied, and the resharding is undone as docs/shards.md says.
Result: with the witnesses down, no edit revokes a token.
"""
from resharding import reshard, undo, while_stopped
from site_rig import CONTROL, Site, edit, run, until, verdict


def main(root):
    site = Site(root, witnesses="aaa")
    token = site.add_token("leaver")
    site.found().must("apply")
    while_stopped(site, reshard)
    if not CONTROL:
        edit(site.rules, "pps = 100000", "pps = 200000")
        site.must("apply")
    while_stopped(site, undo)
    witnesses = site.nodes(role="witness")
    others = [node for node in site.nodes() if node not in witnesses]
    site.kill(*witnesses)
    site.must("tokens", "remove", "leaver")
    site.push()
    code = site.cli("reload")[0]
    until(lambda: not site.accepting(token, others), 5)
    taken = site.accepting(token, others)
    return verdict(not taken, "no node to take the token", f"{len(taken)} that do, and `reload` exits with {code}")


run(main)
