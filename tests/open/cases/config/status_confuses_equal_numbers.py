"""Promise: `status` names any node that lacks the latest revision (Y6).

Trigger: a switch has revision 2 and is down, while the other hosts lose their disks and restore a backup with
revision 1.
A token is revoked, which makes another revision 2. The switch returns, but its firewall lets only the workstation in
on TCP.
Result: it takes the revoked token, and `status` finds nothing.
"""
import shutil
from site_rig import CONTROL, Site, edit, run, sleep, until, verdict


def main(root):
    site, node = Site(root, switches="ad"), "switch@1"
    token = site.add_token("leaver")
    site.found().must("apply")
    site.must("backup", root / "backup")
    edit(site.rules, "100000", "200000")
    site.must("apply")
    site.kill(node)
    others = [n for n in site.nodes() if n != node]
    if not CONTROL:
        site.kill(*others)
        [shutil.rmtree(site.data(n)) for n in others]
        site.start(*others)
        assert until(lambda: site.accepting(site.admin, others) == others, 20)
        site.must("restore", root / "backup")
        site.need_ready(*others)
    site.must("tokens", "remove", "leaver")
    site.must("apply", "--overwrite", site.status("replica@0")["revision"])
    site.drop("d", "meta l4proto tcp ip saddr != 192.0.2.100")
    site.start(node)
    site.need_ready()
    sleep(6)
    taken, named = site.accepting(token), [p for p in site.problems() if p.startswith("switch 1")]
    return verdict(
        not taken or bool(named),
        "`status` to name a node that has an old revision",
        f"that {taken} take the token, and status finds {named}",
    )


run(main)
