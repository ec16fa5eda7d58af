"""Promise: a node starts from its stored revision, and only an actor takes paths from its host's rules file (Y6,
Y10, Y4).

Trigger: the applied rules have actions. The outdated rules file on the host of a replica that is no actor is deleted.
Result: that replica refuses every `apply`, even the revoking of a token, and cannot start again.
"""
from site_rig import ACTING, CONTROL, Site, run, verdict


def main(root):
    site, node = Site(root, replicas="abcd", rules=ACTING), "replica@3"
    site.add_token("leaver")
    site.found().must("apply")
    if not CONTROL:
        (site.etc("d") / "rules.toml").unlink()
    site.must("tokens", "remove", "leaver")
    code = site.cli("apply")[0]
    site.stop(node)
    site.start(node)
    held = site.ready(node, seconds=8)
    return verdict(
        held and code == 0, "exit 0, and a replica that starts", f"exit {code}, and {site.log(node, 1)[:100]!r}"
    )


run(main)
