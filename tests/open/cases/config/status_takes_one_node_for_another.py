"""Promise: `status` exits with 1 unless all nodes are ready, and `check` refuses what cannot work (docs/cli.md, Y12).

Trigger: two ingresses have `http = "0.0.0.0:7400"`, to serve on every address of their hosts. One is killed, and
`status` runs with a token on the other's host.
Result: it takes the local replica's answer for the dead one's, and calls that one ready.
"""
from site_rig import CONTROL, HOSTS, Site, edit, run, sleep, until, verdict


def main(root):
    site = Site(root, replicas="abcde")
    for host in "" if CONTROL else "de":
        edit(site.file, f'http = "{HOSTS[host]}:7400"', 'http = "0.0.0.0:7400"')
    if site.cli("check")[0] != 0:
        return verdict(True, "a refusal, or exit 1 for a dead replica", "a refusal")
    site.push()
    site.start(*site.nodes())
    site.must("found")
    site.push()
    site.need_ready(*site.nodes("abc"))
    assert until(lambda: site.cli("status", "--replica", 3, before=site.enter("d"), quiet=True)[0] == 0, 20)
    site.kill("replica@4")
    sleep(2)
    code = site.cli("status", "--replica", 4, before=site.enter("d"))[0]
    whole = site.cli("status", before=site.enter("d"))[0]
    return verdict(
        code == 1 and whole == 1,
        "a refusal, or exit 1 for a dead replica",
        f"{code} for it, and {whole} for the cluster",
    )


run(main)
