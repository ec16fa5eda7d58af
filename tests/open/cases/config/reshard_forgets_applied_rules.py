"""Promise: a resharding keeps the applied rules, and nodes start from their stored revision while witnesses are down
(K6, Y6).

Trigger: a customer's prefix is made bannable by `apply`, and one of its addresses is banned by hand. The cluster is
resharded, and the first shard's witnesses start 8 s after the other nodes.
Result: the actors run by the rules from `init` meanwhile, and lift the ban.
"""
import shutil
from site_rig import ACTING, CONTROL, HOSTS, Site, edit, run, sleep, verdict


def main(root):
    site = Site(
        root,
        witnesses="aaa",
        rules=ACTING.replace("[actions]", 'bannable = ["203.0.113.0/24"]\n[actions]'),
        options=["--shards", 2] * CONTROL,
    ).found()
    edit(site.rules, '"203.0.113.0/24"', '"203.0.113.0/24", "198.51.100.0/24"')
    site.must("apply")
    site.must("ban", "198.51.100.9")
    site.stop(*site.nodes())
    if not CONTROL:
        site.must("reshard", "--shards", 2)
    for host in HOSTS:
        shutil.copy(site.file, site.etc(host))
    late = site.nodes(role="witness")[:3]
    site.start(*[n for n in site.nodes() if n not in late])
    sleep(8)
    revisions = [site.status(n).get("revision") for n in site.nodes(role="replica")]
    site.start(*late)
    site.need_ready()
    sleep(2)
    done = [action for _, action, _ in site.actions()]
    return verdict("unban" not in done, "revision 1 and no unban", f"the revisions {revisions} and the actions {done}")


run(main)
