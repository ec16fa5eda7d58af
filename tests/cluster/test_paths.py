"""Hosts and paths as operators have them: second addresses, firewalls, and links of different sizes."""

import socket
import subprocess

from harness import eventually, need
from hosted import LOW, address, hosted, own_network  # noqa: F401
from packets import ethernet, udp
from test_inputs import link


def ip(words):
    subprocess.run([need("ip"), *words.split()], check=True)


def test_a_firewall_that_knows_only_the_nodes_addresses_stops_no_command_and_no_ban(hosted, monkeypatch):  # noqa: F811
    site = hosted(founded=False)
    first, workstation = "198.18.1.1", "198.18.1.2"
    for other in (first, workstation):
        ip(f"address add {other}/32 dev lo")
    for host in map(address, site.hosts):
        ip(f"route replace local {host} dev lo table local src {first}")
    connect = socket.create_connection
    monkeypatch.setattr(socket, "create_connection", lambda to, timeout, *_: connect(to, timeout, (workstation, 0)))
    for words in ("add near type veth peer name far", "set near addrgenmode none", "set far addrgenmode none"):
        link(words)
    link("set near up")
    link("set far up")
    site.file.write_text(site.file.read_text() + '\n[[input]]\nreplicas = [2]\ninterface = "near"\n')
    rules = 'version = 1\n[detect]\npps = 500\n[actions]\njson_lines = "bans.jsonl"\nactors = [0]\n'
    (site.dir / "rules.toml").write_text(rules)
    site.push()

    with site.dropping(f"ip saddr {first} tcp flags syn"), socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as wire:
        site.found()
        victim = LOW.replace("0/24", "7")

        def flood():
            for _ in range(500):
                wire.sendto(ethernet(udp(victim, 1)), ("far", 0))
            return [ban["prefix"] for ban in site.replicas[0].get("/v1/bans")["bans"]]

        assert eventually(flood) == [f"{victim}/32"]
