"""Promise: a node runs by its host's files only if the latest revision was made from them, and never goes back (Y10,
Y6).

Trigger: one operator revokes a token and copies the folder to the hosts. Another, whose copy is older and has never
been
applied, later runs `push_config` and `restart_each` of docs/deploy.md.
Result: every node takes the revoked token again, while all report the revision that revoked it.
"""
from site_rig import CONTROL, Site, run, sleep, verdict


def main(root):
    site = Site(root)
    token = site.add_token("leaver")
    site.found()
    older = site.copy_desk("older")
    site.revoke("leaver")
    site.push()
    assert not site.accepting(token)
    site.push(source=site.desk if CONTROL else older)
    site.restart(*site.nodes())
    sleep(3)
    taken = site.accepting(token)
    revisions = {site.status(n)["revision"] for n in site.nodes()}
    return verdict(
        not taken,
        "no node to take the revoked token",
        f"{len(taken)} that do, with revisions {revisions}, and status finds {site.problems()}",
    )


run(main)
