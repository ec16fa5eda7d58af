"""Routes through a real ExaBGP, with its defaults and the manual's configuration, to a real GoBGP."""

import getpass
import json
import os
import re
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import PROGRAM, ROOT, eventually, need
from packets import ACK, SYN, stream, tcp, udp, write_pcap
from test_rules import rules

WIDE, V6 = "198.18.0.0/16", "2001:db8::/32"
FAMILIES = ("ipv4-unicast", "ipv6-unicast", "ipv4-flowspec", "ipv6-flowspec")
PEER = """[global.config]
as = 65001
router-id = "192.0.2.251"
port = {port}
local-address-list = ["127.0.0.1"]
[[neighbors]]
config = {{ neighbor-address = "127.0.0.1", peer-as = 65001 }}
transport.config.passive-mode = true
""" + "".join(
    f'[[neighbors.afi-safis]]\nconfig.afi-safi-name = "{family}"\n' for family in FAMILIES
)


def free_port():
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]


class Bgp:
    def __init__(self, folder):
        self.folder, self.pipe, self.api, self.running = folder, folder / "commands", free_port(), {}
        port = free_port()
        os.mkfifo(self.pipe)
        (folder / "peer.toml").write_text(PEER.format(port=port))
        manual = re.search(
            r"^process tallycast.*?^}\n^neighbor.*?^}", (ROOT / "docs/actions.md").read_text(), re.S | re.M
        )
        config = re.sub(r"run \S+ (\w+) \S+;", rf"run {PROGRAM} \1 {self.pipe};", manual[0])
        config = re.sub(r"(neighbor|local-address) 198\S+?([ ;])", r"\1 127.0.0.1\2", config)
        (folder / "exabgp.conf").write_text(config.replace("peer-as", f"connect {port};\n  peer-as"))
        self.commands = {
            "peer": [need("gobgpd"), "-f", "peer.toml", "--pprof-disable", f"--api-hosts=127.0.0.1:{self.api}"],
            "exabgp": [need("exabgp"), folder / "exabgp.conf"],
        }

    def start(self, name):
        # Neither setting bears on the API: the first keeps it this user, and the second from looking for its own pipes.
        environment = {**os.environ, "exabgp_daemon_user": getpass.getuser(), "exabgp_api_cli": "false"}
        with open(self.folder / f"{name}.log", "a") as log:
            self.running[name] = subprocess.Popen(
                self.commands[name], cwd=self.folder, env=environment, stdout=log, stderr=log
            )

    def kill(self, name):
        self.running[name].kill()
        self.running.pop(name).wait()

    def routes(self, *families):
        ask = ["gobgp", "-u", "127.0.0.1", "-p", str(self.api), "-j", "global", "rib", "-a"]
        answers = [
            subprocess.run([*ask, family], capture_output=True, text=True) for family in families or ("ipv4", "ipv6")
        ]
        assert all(answer.returncode == 0 for answer in answers)
        return {route: paths for answer in answers for route, paths in json.loads(answer.stdout).items()}

    def has(self, *routes, families=()):
        assert set(self.routes(*families)) == set(routes)
        return True

    def rules(self, more=""):
        return rules(f'[actions]\nlinger_ms = 500\n[actions.exabgp]\npipe = "{self.pipe}"\n{more}')


@pytest.fixture
def bgp(tmp_path):
    both = Bgp(tmp_path)
    both.start("peer")
    both.start("exabgp")
    yield both
    for name in list(both.running):
        both.kill(name)


def await_session(replica, up=True):
    eventually(lambda: replica.metric("actions_exabgp_down") == (0 if up else 1))


def test_a_blackhole_returns_after_a_restart_of_exabgp_or_its_peer(bgp, up, tmp_path):
    capture = write_pcap(tmp_path / "in.pcap", stream(lambda i: udp("198.18.7.7", 123, source=i), 4000, 0, 60))
    cluster = up("--pcap", capture, prefixes=[WIDE, V6], rules=bgp.rules())
    actor = cluster.replicas[0]
    cluster.run("ban", "2001:db8::7")
    eventually(bgp.has, "198.18.7.7/32", "2001:db8::7/128")
    assert {"type": 8, "communities": [65535 << 16 | 666]} in bgp.routes()["198.18.7.7/32"][0]["attrs"]

    bgp.kill("exabgp")
    await_session(actor, up=False)
    eventually(lambda: not any(ban["blackholed"] for ban in actor.get("/v1/bans")["bans"]))
    eventually(bgp.has)
    bgp.start("exabgp")
    eventually(bgp.has, "198.18.7.7/32", "2001:db8::7/128")

    bgp.kill("peer")
    eventually(lambda: "has a BGP session up" in cluster.run("status").stdout)
    cluster.run("unban", "2001:db8::7")
    bgp.start("peer")
    eventually(bgp.has, "198.18.7.7/32")


def test_exabgp_with_acknowledgments_takes_over_a_thousand_commands(bgp, up):
    hosts = [f"198.18.{i // 250}.{i % 250}/32" for i in range(600)]
    replica = up(prefixes=[WIDE], rules=bgp.rules("max_announcements = 1000")).replicas[1]
    await_session(replica)
    # An actor that is slow may still be saving an order (504). If it does not answer in time, the next is asked, and
    # may find the ban lifted already (404). Every order must take effect all the same.
    for verb, expected, late in (("ban", hosts, {504}), ("unban", [], {504, 404})):
        with ThreadPoolExecutor(32) as pool:
            answers = pool.map(lambda host: replica.call(f"/v1/{verb}", json.dumps({"prefix": host})), hosts)
            assert {status for status, _ in answers} - late == {200}
        eventually(bgp.has, *expected)


def test_flowspec_drops_only_the_kind_that_dominates(bgp, up, tmp_path):
    floods = {
        "198.18.1.1": lambda i: udp("198.18.1.1", 123),
        "198.18.2.1": lambda i: tcp("198.18.2.1", 1024 + i, SYN),
        "198.18.3.1": lambda i: udp("198.18.3.1", 53, fragment=100),
        "198.18.4.1": lambda i: udp("198.18.4.1", 123) if i % 2 else tcp("198.18.4.1", 80, ACK),
        "198.18.5.1": lambda i: udp("198.18.5.1", 123),
        "2001:db8:1::1": lambda i: tcp("2001:db8:1::1", 80, SYN | ACK),
        "2001:db8:2::1": lambda i: udp("2001:db8:2::1", 53, fragment=100),
    }
    capture = write_pcap(tmp_path / "in.pcap", sum((stream(make, 4000, 0, 8) for make in floods.values()), []))
    prefixes = [address[:-1] + ("0/24" if "." in address else "/48") for address in floods]
    group = '[[group]]\nname = "plain"\nprefixes = ["198.18.5.0/24"]\npps = 2000\nflowspec = false\n'
    up("--pcap", capture, prefixes=prefixes, rules=bgp.rules(f"flowspec = true\n{group}"))
    eventually(bgp.has, "198.18.4.1/32", "198.18.5.1/32")
    flags = "[tcp-flags: !F&=S&!R&!P&{}A&!U]"
    filters = (
        "[destination: 198.18.1.1/32][protocol: ==udp][source-port: ==123]",
        "[destination: 198.18.2.1/32][protocol: ==tcp]" + flags.format("!"),
        "[destination: 198.18.3.1/32][protocol: ==udp][fragment: is-fragment first-fragment]",
        "[destination: 2001:db8:1::1/128/0][protocol: ==tcp][source-port: ==80]" + flags.format("="),
        "[destination: 2001:db8:2::1/128/0][protocol: ==udp][fragment: is-fragment first-fragment]",
    )
    eventually(lambda: bgp.has(*filters, families=FAMILIES[2:]))
    eventually(lambda: bgp.has() and bgp.has(families=FAMILIES[2:]))
