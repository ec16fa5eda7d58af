"""Promise: a cluster of the last release can be upgraded, and its nodes start from their folders.

Trigger: under 0.9.0 a file is applied that leaves a witness's `data_dir` to its host. The hosts' files have it, so
all runs well, and they pass the new `check`. The nodes restart with the new program.
Result: every node exits over the stored revision, and so no `apply` can mend it.
"""
from releases import last_release
from site_rig import CONTROL, Site, edit, run, until, verdict


def main(root):
    with last_release():
        site = Site(root).found()
        if not CONTROL:
            edit(site.file, f'data_dir = "{site.spec("witness@2")["data_dir"]}"\n', "")
        site.must("apply")
        site.restart("switch@0", "witness@2", "replica@0")
        assert until(lambda: site.publish("replica@0") == 200, 10)
        site.stop(*site.nodes())
    site.must("check", folder=site.etc("a"))
    site.start(*site.nodes())

    def dead():
        return [node for node in site.nodes() if site.procs[node].poll() is not None]

    if not until(dead, 5):
        site.need_ready()
    until(lambda: dead() == site.nodes(), 2)
    print(site.log("witness@0", 2))
    return verdict(not dead(), "all nodes to start", f"{len(dead())} of {len(site.nodes())} that exit")


run(main)
