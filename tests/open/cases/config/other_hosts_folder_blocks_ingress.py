"""Promise: `apply` never changes data folders, and ingresses are added with no restart (Y4, Y11).

Trigger: an added ingress's `data_dir` is corrected by a second `apply`, before its host joins. Later another ingress
is added.
Result: every node refuses that one, so its traffic is not counted until the whole cluster has been restarted.
"""
from site_rig import CONTROL, HOSTS, Site, edit, run, verdict


def main(root):
    site = Site(root).found()
    site.must("ingress", "add", "in3", HOSTS["d"], "--no-reload")
    site.must("apply")
    if not CONTROL:
        edit(site.file, "data/replica-3", "data/large-disk/replica-3")
        site.must("apply")
    site.must("ingress", "add", "in4", HOSTS["e"], "--no-reload")
    site.must("apply")
    assert site.join("d")[0] == site.join("e")[0] == 0
    site.start("replica@3", "replica@4")
    held = site.ready("replica@4", seconds=15)
    return verdict(held, "a ready replica 4", "that" if held else [p for p in site.problems() if "replica 4" in p][:2])


run(main)
