"""Promise: a node refuses a token that it has seen removed, whatever older file it is given (docs/access.md).

Trigger: the latest revision was applied under 0.9.0, and all nodes have been upgraded. A token is revoked by an edit
and a reload. Then an older copy of the folder is copied to the hosts, and reloaded.
Result: every node takes the token again.
"""
from releases import last_release
from site_rig import CONTROL, Site, run, sleep, verdict


def main(root):
    with last_release(not CONTROL):
        site = Site(root)
        token = site.add_token("leaver")
        site.found().must("apply")
    site.stop(*site.nodes())
    site.start(*site.nodes())
    site.need_ready()
    older = site.copy_desk("older")
    site.must("tokens", "remove", "leaver")
    site.push()
    site.must("reload")
    assert not site.accepting(token)
    site.push(source=older)
    site.cli("reload", folder=older)
    sleep(2)
    taken = site.accepting(token)
    return verdict(not taken, "no node to take the token", f"{len(taken)} that do, and status finds {site.problems()}")


run(main)
