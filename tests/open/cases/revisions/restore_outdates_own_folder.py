"""Promise: while the witnesses are down, an edit of the last applied folder revokes a token (docs/apply.md), and
`apply` refuses only what undoes another's change.

Trigger: all folders are lost, and one host is replaced. The last applied folder gets its address, and restores.
Result: the restore makes a revision that no folder has. The next `apply` is refused, and with the witnesses down no
edit revokes a token.
"""
import shutil
from site_rig import CONTROL, HOSTS, Site, edit, run, sleep, until, verdict


def main(root):
    site = Site(root)
    token = site.add_token("leaver")
    site.found().must("apply")
    site.must("backup", root / "backup")
    site.kill(*site.nodes())
    shutil.rmtree(root / "data")
    if not CONTROL:
        edit(site.file, HOSTS["c"] + ":", HOSTS["d"] + ":", -1)
    site.push()
    site.start(*site.nodes())
    assert until(lambda: site.accepting(site.admin) == site.nodes(), 20)
    site.must("restore", root / "backup")
    site.need_ready()
    sleep(4)
    site.must("tokens", "remove", "leaver")
    code = site.cli("apply", "--dry-run")[0]
    witnesses = site.nodes(role="witness")
    site.kill(*witnesses)
    site.push()
    site.cli("reload")
    others = [node for node in site.nodes() if node not in witnesses]
    until(lambda: not site.accepting(token, others), 5)
    taken = site.accepting(token, others)
    return verdict(
        code == 0 and not taken,
        "a dry run that passes, and no node to take the token after the reload",
        f"exit status {code}, and {len(taken)} of {len(others)} that take it",
    )


run(main)
