"""Promise: nothing passes between clusters or histories, even under one key, and only an order bans by hand (S3, U1).

Trigger: a restore is rehearsed on two spare hosts, from a kept copy of the folder in which every address is changed.
One limit was applied between that copy and the backup. A ban is then tried on the spare cluster.
Result: the spare nodes take the real cluster's addresses from the backup, and the real actors ban the address.
"""
from site_rig import ACTING, CONTROL, HOSTS, Site, edit, run, sleep, until, verdict


def main(root):
    site = Site(root, replicas="abcc", rules=ACTING).found()
    site.must("apply")
    kept = site.copy_desk("kept")
    if not CONTROL:
        edit(site.rules, "100000", "200000")
        site.must("apply")
    site.must("backup", root / "backup")
    site.desk, site.file, site.procs = kept, kept / "cluster.toml", {}
    for real, spare in (("a", HOSTS["d"] + ":74"), ("b", HOSTS["e"] + ":74"), ("c", HOSTS["e"] + ":75")):
        edit(site.file, HOSTS[real] + ":74", spare, -1)
    edit(site.file, f"{root}/data/", f"{root}/spare/", -1)
    site.push("de")
    site.start(*site.nodes())
    assert until(lambda: site.accepting(site.admin) == site.nodes(), 20)
    site.cli("restore", root / "backup")
    sleep(5)
    status = site.call("replica@3", "/v1/ban", {"prefix": "198.51.100.7"}, timeout=20)[0]
    sleep(1)
    return verdict(
        not site.actions("abc"),
        "no action in the real cluster",
        f"{status} for the ban, and there {site.actions('abc')}",
    )


run(main)
