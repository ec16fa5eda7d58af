"""Promise: a node that was away catches up by itself, and `status` names any that has not (Y6, X3).

Trigger: host c is cut off while a token is revoked, and then gets the folder by `push_config`. A file that the cluster
file names, here its old `token_file`, is missing on that host.
Result: its nodes report the new revision, and go on taking the revoked token.
"""
from site_rig import CONTROL, Site, edit, run, sleep, until, verdict


def main(root):
    site = Site(root)
    edit(site.file, "[service]\n", '[service]\ntoken_file = "shared-token"\n')
    (site.desk / "shared-token").write_text("a" * 32 + "\n")
    token = site.add_token("leaver")
    site.found().must("apply")
    site.cut("c")
    site.revoke("leaver")
    site.push()
    if not CONTROL:
        (site.etc("c") / "shared-token").unlink()
    site.heal("c")
    until(lambda: all(site.status(n).get("revision") == 2 for n in site.nodes()), 20)
    sleep(3)
    taken = site.accepting(token)
    return verdict(
        not taken,
        "no node to take the revoked token",
        f"that {taken} do, with the revisions {[site.status(n)['revision'] for n in taken]}",
    )


run(main)
