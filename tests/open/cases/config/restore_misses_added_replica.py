"""Promise: after a restore, replicas start again by themselves, and those that were not reached are named (K4).

Trigger: an ingress is added by `apply`. A backup is restored from a copy of the folder that is older than that.
Result: the command exits with 0 and names nobody, but that replica saves nothing from then on.
"""
from site_rig import CONTROL, HOSTS, Site, run, until, verdict


def main(root):
    site, node = Site(root).found(), "replica@3"
    older = site.copy_desk("older")
    site.must("ingress", "add", "in3", HOSTS["d"], "--no-reload")
    site.must("apply")
    assert site.join("d")[0] == 0
    site.start(node)
    site.need_ready()
    site.must("backup", root / "backup")
    code, text = site.cli("restore", root / "backup", folder=None if CONTROL else older)
    saves = until(lambda: site.publish(node) == 200, 15)
    return verdict(
        saves or "replica 3" in text,
        "that replica 3 saves, or is named",
        f"exit {code}, and {site.publish(node)} for a publish there",
    )


run(main)
