"""ExaBGP 4.2 holds routes back after a router has asked it to refresh an empty table."""

import json
import subprocess

import pytest
from harness import eventually
from test_exabgp import HOST, WIDE, announcing, problems, started  # noqa: F401
from test_routers import site  # noqa: F401


def test_a_ban_after_a_route_refresh_arrives_or_is_reported(site, up):  # noqa: F811
    site.add("capability { route-refresh enable; }")
    site.start()
    cluster = up(prefixes=[WIDE], rules=announcing(site.exabgp.pipe))

    def session():
        return json.loads(site.frr.show("neighbors json"))["127.0.0.1"]

    def ask_for_refresh():
        command = "clear bgp ipv4 unicast 127.0.0.1 soft in"
        subprocess.run(["vtysh", "--vty_socket", ".", "-d", "bgpd", "-c", command], cwd=site.frr.folder)
        return session()["messageStats"]["routeRefreshSent"]

    eventually(lambda: session()["bgpState"] == "Established" and ask_for_refresh())
    cluster.run("ban", HOST)
    report = f"holds routes back from the router {site.frr.address}"
    eventually(lambda: HOST in site.frr.routes() or report in problems(cluster.replicas[0]))
    if HOST not in site.frr.routes():
        pytest.xfail("the route does not arrive until ExaBGP is restarted")
