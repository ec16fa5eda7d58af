"""Promise: `apply` refuses to undo another operator's change (Y7, X3).

Trigger: in a cluster to which nothing has been applied, a token is revoked by copying the files and reloading.
Another operator, whose copy is older, then applies a new limit.
Result: nothing is refused, and every node takes the revoked token again.
"""
from site_rig import CONTROL, Site, edit, run, verdict


def main(root):
    site = Site(root)
    token = site.add_token("leaver")
    older = site.found().copy_desk("older")
    site.must("tokens", "remove", "leaver")
    site.push()
    site.must("apply" if CONTROL else "reload")
    assert not site.accepting(token)
    edit(older / "rules.toml", "100000", "200000")
    code = site.cli("apply", folder=older)[0]
    taken = site.accepting(token)
    return verdict(not taken, "a refusal", f"exit {code}, and {len(taken)} nodes that take the revoked token")


run(main)
