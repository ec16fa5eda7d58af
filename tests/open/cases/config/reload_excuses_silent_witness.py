"""Promise: `reload` exits with 1 and names the nodes that do not run by these files (Y10, X3).

Trigger: a token is removed, and the cluster file is copied to every host. A witness's link is down during the reload.
Result: `reload` exits with 0 and names nobody. The witness goes on taking the revoked token.
"""
from site_rig import CONTROL, Site, run, sleep, verdict


def main(root):
    site = Site(root, replicas="ab")
    token = site.add_token("leaver")
    site.found().must("tokens", "remove", "leaver")
    site.push()
    if not CONTROL:
        site.cut("c")
    code = site.cli("reload")[0]
    site.heal("c")
    site.need_ready()
    sleep(5)
    taken = site.accepting(token)
    return verdict(
        code == 1 or not taken, "exit 1, or no node that takes the token", f"exit {code}, and {taken} take it"
    )


run(main)
