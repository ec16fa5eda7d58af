"""Promise: putting the old cluster file back undoes a resharding, and applied tokens and limits take effect at once
(K6, Y3, Y10).

Trigger: the cluster is resharded, a limit is applied, and the folder is copied to the hosts. The resharding is
undone as
docs/shards.md says. Then a token is revoked.
Result: `apply` says that all nodes have the revision, but none uses it, and the revoked token works everywhere.
"""
import re
import shutil
from site_rig import CONTROL, Site, edit, run, sleep, verdict


def main(root):
    site = Site(root, witnesses="aaa")
    token = site.add_token("leaver")
    site.found().must("apply", quiet=True)

    def while_stopped(step):
        site.stop(*site.nodes())
        step()
        site.push()
        site.start(*site.nodes())
        site.need_ready()

    def undo():
        [shutil.rmtree(site.data(n)) for n in site.nodes(role="witness")]
        (site.desk / "cluster.toml.before-reshard").rename(site.file)

    while_stopped(lambda: site.must("reshard", "--shards", 2))
    if not CONTROL:
        edit(site.rules, "100000", "200000")
        site.must("apply", quiet=True)
    while_stopped(undo)
    site.must("tokens", "remove", "leaver")
    code, text = site.cli("apply")
    if advice := re.search(r"--overwrite (\S+)", text):
        code, text = site.cli("apply", "--overwrite", advice[1])
    assert code == 0
    sleep(3)
    taken = site.accepting(token)
    return verdict(
        not taken,
        "no node to take the revoked token",
        f"{text.strip().splitlines()[-1]!r}, {len(taken)} that do, and status finds {site.problems()}",
    )


run(main)
