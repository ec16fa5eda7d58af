"""Promise: `reload` exits with 1 and names the nodes whose files differ from those here (Y10).

Trigger: a token is removed, the cluster file is copied to all hosts but one, and the nodes reload.
Result: `reload` says that all use these files, `status` finds nothing, and the revoked token still publishes there.
"""
from site_rig import CONTROL, Site, run, verdict


def main(root):
    site = Site(root)
    token = site.add_token("leaver")
    site.found().must("tokens", "remove", "leaver")
    site.push("abc" if CONTROL else "ab")
    code = site.cli("reload")[0]
    taken = site.accepting(token)
    return verdict(
        code == 1 or not taken,
        "exit 1, or no node that takes the token",
        (
            f"exit {code}, it is taken by {taken}, a publish got {site.publish('replica@2', token)}, "
            f"and status finds {site.problems()}"
        ),
    )


run(main)
