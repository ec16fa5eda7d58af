"""Promise: a node's other keys take effect when it restarts, and each ban is carried out by one actor (Y3).

Trigger: `apply` gives the three actors another `http` port. They have not restarted yet, and a flood comes.
Result: all other nodes call the new port at once. No order is taken, and several actors each ban the victim.
"""
from site_rig import ACTING, CONTROL, HOSTS, PREFIXES, Site, edit, run, sleep, verdict


def main(root):
    site = Site(root, replicas="abcd", rules=ACTING).found()
    site.must("apply")
    for node in [] if CONTROL else site.nodes("abc", "replica"):
        edit(site.file, f'http = "{site.spec(node)["http"]}"', f'http = "{HOSTS[site.host_of(node)]}:8443"')
    if site.cli("apply")[0] == 1:
        return verdict(True, "a refusal, or actors that work on", "a refusal")
    sleep(3)
    status = site.call("replica@3", "/v1/ban", {"prefix": "198.51.100.7"}, timeout=20)[0]
    site.flood("replica@3", PREFIXES[2], 2000000, 2)
    sleep(2)
    hosts = [host for host, action, prefix in site.actions() if (action, prefix) == ("ban", PREFIXES[2])]
    return verdict(
        status == 200 and len(hosts) == 1,
        "200 for an order, and one host that bans the victim",
        f"{status}, and bans on the hosts {hosts}",
    )


run(main)
