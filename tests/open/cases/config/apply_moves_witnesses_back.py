"""Promise: `apply` shows what it would change, and refuses to undo another's change or to move a running node (Y7, Y2).

Trigger: all witnesses are moved as docs/apply.md says: edit the folder that was last applied, copy it, and restart.
Later another operator, whose copy is of the last revision, applies a new limit.
Result: the difference shows only the limit. Every node turns to the old addresses, and nothing is saved from then on.
"""
from site_rig import CONTROL, HOSTS, Site, edit, run, sleep, until, verdict


def main(root):
    site = Site(root).found()
    site.must("apply")
    other = site.copy_desk("other")
    site.stop(*site.nodes())
    for node in site.nodes(role="witness"):
        edit(site.file, site.spec(node)["address"], HOSTS[site.host_of(node)] + ":7500", -1)
    site.push()
    site.start(*site.nodes())
    site.need_ready()
    if CONTROL:
        site.must("apply")
    assert until(lambda: site.publish("replica@0") == 200, 10)
    edit(other / "rules.toml", "100000", "200000")
    code, text = site.cli("apply", folder=other)
    sleep(5)
    held = until(lambda: site.publish("replica@0") == 200, 10)
    return verdict(
        held,
        "a refusal, or a cluster that saves",
        f"exit {code}, {text.splitlines()[1]!r}, and {'saving' if held else 'no saving'}",
    )


run(main)
