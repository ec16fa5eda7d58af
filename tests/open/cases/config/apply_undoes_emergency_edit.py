"""Promise: `apply` shows what it would change, and refuses to undo another operator's change (Y7, Y10, X3).

Trigger: while the witnesses are down, a token is revoked as docs/apply.md says: edit the folder, copy it, and reload.
Later another operator, whose copy is of the last revision, applies a new limit.
Result: the difference shows only the limit, nothing is refused, and every node takes the revoked token again.
"""
from site_rig import CONTROL, Site, edit, run, sleep, verdict


def main(root):
    site = Site(root)
    token = site.add_token("leaver")
    site.found().must("apply")
    other = site.copy_desk("other")
    witnesses = site.nodes(role="witness")
    if CONTROL:
        site.revoke("leaver")
    else:
        site.stop(*witnesses)
        site.must("tokens", "remove", "leaver")
        site.push()
        site.must("reload")
        site.start(*witnesses)
        site.need_ready()
    sleep(3)
    assert not site.accepting(token)
    edit(other / "rules.toml", "100000", "200000")
    code, text = site.cli("apply", folder=other)
    taken = site.accepting(token)
    return verdict(
        not taken,
        "a refusal, or no node that takes the revoked token",
        f"exit {code}, {'a' if 'leaver' in text else 'no'} word of the token, and {len(taken)} nodes that take it",
    )


run(main)
