"""ExaBGP 4.2 holds every change back after a router has asked it to refresh an empty table."""

import json
import subprocess

from harness import eventually
from test_exabgp import HOST, OTHER, WIDE, announcing, problems, started  # noqa: F401
from test_routers import site  # noqa: F401


def test_a_ban_and_an_unban_arrive_after_a_route_refresh(site, up):  # noqa: F811
    site.add("capability { route-refresh enable; }")
    site.start()
    cluster = up(prefixes=[WIDE], rules=announcing(site.exabgp.pipe))

    def session():
        return json.loads(site.frr.show("neighbors json"))["127.0.0.1"]

    def ask_for_refresh(family):
        before = session()["messageStats"]["routeRefreshSent"]
        command = f"clear bgp {family} unicast 127.0.0.1 soft in"
        subprocess.run(["vtysh", "--vty_socket", ".", "-d", "bgpd", "-c", command], cwd=site.frr.folder)
        return session()["messageStats"]["routeRefreshSent"] > before

    for empty_table, verb, routes in (("ipv4", "ban", [HOST]), ("ipv6", "unban", [])):
        eventually(lambda: session()["bgpState"] == "Established" and ask_for_refresh(empty_table))
        cluster.run(verb, HOST)
        eventually(site.has, *routes)
    # A session that is down has no routes either, and the next might bring the lifted one back.
    cluster.run("ban", OTHER)
    eventually(site.has, OTHER)
    eventually(lambda: not problems(cluster.replicas[0]))
