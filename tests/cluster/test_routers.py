"""What FRR and GoBGP hold when both are behind one ExaBGP."""

import json
import os
import signal
import struct
import time

import pytest
from bgp import FLOWSPEC, Exabgp, Frr, Router
from harness import eventually
from packets import ACK, SYN, ip_packet, stream, tcp, udp, write_pcap
from test_exabgp import HOST, OTHER, WIDE, announcing, listed, problems
from test_exabgp import started  # noqa: F401

NET = "198.18.9.0/24"
EQUAL = f"route {HOST} next-hop 192.0.2.1 community [ 65535:666 ] origin igp"


class Site:
    def __init__(self, folder, start):
        self.gobgp, self.frr = start(Router(folder / "gobgp")), start(Frr(folder / "frr"))
        self.exabgp = Exabgp(folder / "exabgp", self.gobgp)
        self.plain = self.exabgp.conf.read_text() + self.exabgp.neighbour(self.frr)
        self.add("")
        self.start = lambda: start(self.exabgp)

    def add(self, text, routers=2):
        self.exabgp.conf.write_text(self.plain.replace("api {", f"{text}\napi {{", routers))

    def reload(self):
        self.exabgp.process.send_signal(signal.SIGUSR1)

    def has(self, *routes):
        return self.gobgp.has(*routes) and self.frr.has(*routes)

    def next_hops(self, route):
        assert route in self.gobgp.routes() and route in self.frr.routes()
        (first,) = (it["nexthop"] for it in self.gobgp.routes()[route][0]["attrs"] if "nexthop" in it)
        return [first, self.frr.routes()[route][0]["nexthops"][0]["ip"]]


@pytest.fixture
def site(started, tmp_path):  # noqa: F811
    return Site(tmp_path, started)


def ipv6_behind(destination, header, kind):
    """An NTP packet behind one extension header."""
    return ip_packet(destination, kind, header + struct.pack("!4H40x", 123, 9, 48, 0))


def test_every_rule_matches_its_attack_and_keeps_the_session(site, up, tmp_path):
    site.start()
    floods = {
        "198.18.1.1": lambda i: tcp("198.18.1.1", 1024 + i % 60_000, SYN),
        "198.18.2.1": lambda i: tcp("198.18.2.1", 80, 0),
        "198.18.3.1": lambda i: tcp("198.18.3.1", 80, 0xFF),
        "198.18.4.1": lambda i: udp("198.18.4.1", 53, fragment=100),
        "198.18.5.1": lambda i: ip_packet("198.18.5.1", 99, bytes(40)),
        "2001:db8:1::1": lambda i: tcp("2001:db8:1::1", 80, SYN | ACK),
        "2001:db8:2::1": lambda i: ipv6_behind("2001:db8:2::1", struct.pack("!BxHI", 17, 0, i), 44),
        "2001:db8:3::1": lambda i: ipv6_behind("2001:db8:3::1", struct.pack("!2B22x", 17, 4), 51),
    }
    packets = sum((stream(make, 4000, 0, 6) for make in floods.values()), [])
    packets += stream(lambda i: tcp("198.18.6.1", 1024 + i, ACK), 1800, 0, 6)
    packets += stream(lambda i: udp("198.18.6.1", 123), 800, 0, 6)
    rules = announcing(site.exabgp.pipe, "flowspec = true").replace("linger_ms = 500", "")
    prefixes = [address[:-1] + ("0/24" if "." in address else "/48") for address in [*floods, "198.18.6.1", HOST[:-3]]]
    cluster = up("--pcap", write_pcap(tmp_path / "in.pcap", packets), prefixes=prefixes, rules=rules)
    cluster.run("ban", HOST)
    eventually(site.has, HOST, "198.18.6.1/32", "2001:db8:3::1/128")
    eventually(lambda: len(site.frr.rules()) == len(site.gobgp.routes(FLOWSPEC)) == 7)
    assert any(
        "198.18.1.1/32 IP Protocol = 6 Destination Port = 80 TCP Flags = 2,&" in rule for rule in site.frr.rules()
    )
    assert "[destination: 2001:db8:2::1/128/0][protocol: ==udp][source-port: ==123]" in site.gobgp.routes(FLOWSPEC)
    # Long enough for the bridge to have compared its rules with ExaBGP's list.
    time.sleep(3)
    assert "Actions" not in problems(cluster.replicas[0])
    cluster.run("unban", "--all")
    eventually(lambda: site.has() and site.gobgp.has(families=FLOWSPEC) and not site.frr.rules())
    assert site.frr.sessions_lost() == 0


def await_refusal(cluster, cause):
    eventually(lambda: f"its ExaBGP is refused: {cause}" in cluster.run("status").stdout)
    assert cluster.replicas[0].metric("actions_exabgp_down")


def test_an_exabgp_that_holds_other_routes_is_refused_and_keeps_them(site, up):
    match = f"match {{\ndestination {OTHER};\nprotocol udp;\n}}"
    site.add(f"static {{ {EQUAL}; }}\nflow {{\nroute mine {{\n{match}\nthen {{\ndiscard;\n}}\n}}\n}}")
    site.start()
    cluster = up(prefixes=[WIDE], rules=announcing(site.exabgp.pipe))
    eventually(site.has, HOST)
    await_refusal(cluster, "it holds a route for")
    for route in (HOST, NET):
        assert "its ExaBGP is refused" in cluster.run("ban", route).stdout
    assert listed(cluster.replicas[0]) == {HOST: False, NET: False}
    cluster.run("unban", HOST)
    time.sleep(3)
    assert site.has(HOST) and len(site.frr.rules()) == 1

    site.exabgp.kill()
    site.add("")
    site.exabgp.start()
    eventually(site.has, NET)
    eventually(lambda: "Actions" not in problems(cluster.replicas[0]))


@pytest.mark.parametrize("source", ["process", "exabgpcli"])
def test_an_equal_route_from_another_source_outlasts_an_unban(site, up, source):
    """It comes during one ban and just after another, when nothing could tell it from the ban's."""
    folder = site.exabgp.folder
    (folder / "run").mkdir()
    for end in ("in", "out"):
        os.mkfifo(folder / f"run/exabgp.{end}")
    if source == "process":
        process = f"process own {{\n run /bin/cat {folder}/run/exabgp.in;\n encoder text;\n}}\n"
        site.exabgp.conf.write_text(process + site.plain.replace("[ tallycast ]", "[ tallycast own ]"))
    else:
        site.exabgp.environment["exabgp_api_cli"] = "true"
        site.exabgp.argv = (*site.exabgp.argv, "--root", folder)
    with open(folder / "run/exabgp.in", "r+b", 0) as own, open(folder / "run/exabgp.out", "r+b", 0):
        site.start()
        cluster = up(prefixes=[WIDE], rules=announcing(site.exabgp.pipe))
        await_refusal(cluster, "it takes routes from " + source.replace("process", "the processes 'own'"))
        for host in (HOST, OTHER):
            cluster.run("ban", host)
        own.write(f"announce {EQUAL}\n".encode())
        eventually(site.has, HOST)
        cluster.run("unban", "--all")
        own.write(f"announce {EQUAL.replace(HOST, OTHER)}\n".encode())
        eventually(site.has, HOST, OTHER)
        time.sleep(3)
        assert site.has(HOST, OTHER)


def test_an_exabgp_whose_settings_could_strand_a_route_is_refused(site, up):
    cluster = up(replicas=1, prefixes=[WIDE], rules=announcing(site.exabgp.pipe))
    cluster.run("ban", HOST)
    second = site.exabgp.neighbour(site.frr)
    ranged = second.replace(f"neighbor {site.frr.address}", "neighbor 127.0.0.8/29").replace(
        "peer-as", "passive;\npeer-as"
    )
    for cause, neighbour in {
        "it has 'route-refresh enable'": second.replace("api {", "capability { route-refresh enable; }\napi {"),
        "it has 'graceful-restart 60'": second.replace("api {", "capability { graceful-restart 60; }\napi {"),
        "it has 'adj-rib-out false'": second.replace("api {", "adj-rib-out false;\napi {"),
        f"its router {site.frr.address} takes no routes": second.replace("api { processes [ tallycast ]; }", ""),
        "its neighbor 127.0.0.8/29 is a range": ranged,
        "its api.ack is off": second,
    }.items():
        site.exabgp.conf.write_text(site.plain.replace(second, neighbour))
        site.exabgp.environment["exabgp_api_ack"] = str("ack" not in cause).lower()
        site.start()
        await_refusal(cluster, cause)
        assert site.has()
        site.exabgp.kill()


def test_a_route_that_a_reload_puts_in_a_bans_place_outlasts_the_unban(site, up):
    site.start()
    cluster = up(prefixes=[WIDE], rules=announcing(site.exabgp.pipe))
    for host in (HOST, OTHER):
        cluster.run("ban", host)
    eventually(site.has, HOST, OTHER)
    site.add(f"static {{ route {HOST} next-hop 192.0.2.9; }}")
    site.reload()
    await_refusal(cluster, f"it holds a route for {HOST}")
    cluster.run("unban", "--all")
    eventually(site.has, HOST)
    time.sleep(3)
    assert site.has(HOST) and site.frr.sessions_lost() == 0


def test_a_router_that_was_away_gets_only_the_last_form_of_a_route(site, up, tmp_path):
    site.start()
    cluster = up(replicas=1, prefixes=[WIDE], rules=announcing(site.exabgp.pipe))
    cluster.run("ban", HOST)
    eventually(site.has, HOST)
    site.frr.kill()
    eventually(lambda: f"the router {site.frr.address} gets no routes" in problems(cluster.replicas[0]))
    for number in (7, 8, 7):
        (tmp_path / "rules.toml").write_text(announcing(site.exabgp.pipe, f'communities = ["65001:{number}"]'))
        cluster.run("reload")
        eventually(lambda: {"type": 8, "communities": [65001 << 16 | number]} in site.gobgp.routes()[HOST][0]["attrs"])
    site.frr.start()
    eventually(lambda: "Actions" not in problems(cluster.replicas[0]))
    time.sleep(1)
    assert "65001:7" in site.frr.show(f"ipv4 unicast {HOST}")


def test_a_route_returns_after_a_reload_with_another_router_id(site, up):
    # FRR takes the new session at once, so that the bridge may never see the old one end.
    site.plain = site.plain.replace(site.exabgp.neighbour(site.gobgp), "")
    site.add("")
    site.start()
    cluster = up(prefixes=[WIDE], rules=announcing(site.exabgp.pipe))
    cluster.run("ban", HOST)
    eventually(site.frr.has, HOST)
    for router_id in ("10.0.0.1", "10.0.0.2"):
        site.exabgp.conf.write_text(site.plain.replace("router-id 127.0.0.1", f"router-id {router_id}"))
        site.reload()
        eventually(lambda: f'"remoteRouterId":"{router_id}"' in site.frr.show("neighbors json"))
        eventually(site.frr.has, HOST)


def test_a_route_that_was_lifted_while_exabgp_was_stopped_never_returns(site, up):
    site.start()
    cluster = up(replicas=1, prefixes=[WIDE], rules=announcing(site.exabgp.pipe))
    for host in (HOST, OTHER):
        cluster.run("ban", host)
    eventually(site.has, HOST, OTHER)
    # As systemd stops it.
    for pid in (*site.exabgp.bridges(), site.exabgp.process.pid):
        os.kill(pid, signal.SIGTERM)
    site.exabgp.process.wait()
    eventually(site.has)
    cluster.run("unban", HOST)
    cluster.replicas[0].restart()
    site.exabgp.start()
    assert set(eventually(site.frr.routes)) == set(eventually(site.gobgp.routes)) == {OTHER}


def test_an_equal_route_in_a_restarted_exabgp_is_not_taken_for_an_earlier_bans(site, up):
    site.start()
    cluster = up(replicas=1, prefixes=[WIDE], rules=announcing(site.exabgp.pipe))
    for host in (HOST, OTHER):
        cluster.run("ban", host)
    eventually(site.has, HOST, OTHER)
    for pid in (*site.exabgp.bridges(), site.exabgp.process.pid):
        os.kill(pid, signal.SIGTERM)
    site.exabgp.process.wait()
    eventually(site.has)
    site.add(f"static {{ {EQUAL}; }}")
    site.exabgp.start()
    eventually(site.frr.has, HOST)
    await_refusal(cluster, f"it holds a route for {HOST}")
    cluster.run("unban", "--all")
    time.sleep(3)
    assert site.frr.has(HOST)


def test_a_host_that_falls_silent_loses_its_routes_within_20_s(site, up):
    site.start()
    cluster = up(prefixes=[WIDE], rules=announcing(site.exabgp.pipe))
    cluster.run("ban", HOST)
    eventually(site.has, HOST)
    for pid in (site.exabgp.process.pid, *site.exabgp.bridges()):
        os.kill(pid, signal.SIGSTOP)
    silent, bridges = time.monotonic(), site.exabgp.bridges()
    cluster.replicas[0].pause()
    try:
        status, answer = cluster.replicas[1].call("/v1/unban", json.dumps({"prefix": HOST}))
        assert status == 504 and answer["lacking"] == ["replica 0"]
        eventually(lambda: "routers keep its routes" in problems(cluster.replicas[1]))
        eventually(site.has)
        print(f"gone after {time.monotonic() - silent:.1f} s")
        assert time.monotonic() - silent < 20
    finally:
        for pid in (cluster.replicas[0].pid, *bridges):
            os.kill(pid, signal.SIGCONT)


def test_a_router_with_no_session_is_named(site, up):
    site.start()
    cluster = up(prefixes=[WIDE], rules=announcing(site.exabgp.pipe))
    cluster.run("ban", HOST)
    eventually(lambda: site.has(HOST) and "Actions" not in problems(cluster.replicas[0]))
    site.frr.kill()
    eventually(lambda: f"the router {site.frr.address} gets no routes" in cluster.run("status").stdout)
    site.frr.start()
    eventually(lambda: site.has(HOST) and "Actions" not in problems(cluster.replicas[0]))
