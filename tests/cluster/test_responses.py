"""Responses for each customer, by what FRR and GoBGP hold."""

import json

from bgp import FLOWSPEC
from harness import eventually
from packets import SYN, stream, tcp, udp, write_pcap
from test_exabgp import problems
from test_exabgp import started  # noqa: F401
from test_routers import site  # noqa: F401

ACME, SHOP, BANK, V6, STRANGER = "198.18.0.0/20", "198.18.16.0/24", "198.18.17.0/24", "2001:db8::/32", "198.19.0.0/24"
PIECES = [f"198.18.{i}.0/24" for i in range(16)]
RULES = f"""version = 1
[detect]
window_ms = 200
pps = 200
bannable = ["198.18.0.0/16", "{V6}"]
[actions]
linger_ms = 900000
[actions.script]
path = "SCRIPT"
[actions.exabgp]
pipe = "PIPE"
[[response]]
name = "scrub"
announce_length_v4 = 24
announce_length_v6 = 48
next_hop_v4 = "192.0.2.9"
next_hop_v6 = "2001:db8:ffff::9"
communities = ["65001:777"]
[[response]]
name = "upstream"
communities = ["64500:666"]
[[group]]
name = "acme"
prefixes = ["{ACME}"]
pps = 100000
sum_pps = 200
on_sum = "scrub"
[[group]]
name = "shop"
prefixes = ["{SHOP}"]
response = "flowspec"
[[group]]
name = "bank"
prefixes = ["{BANK}"]
response = "upstream"
"""


def communities(site, route):  # noqa: F811
    (first,) = (it["communities"] for it in site.gobgp.routes()[route][0]["attrs"] if "communities" in it)
    second = json.loads(site.frr.show(f"ipv4 unicast {route} json"))["paths"][0]["community"]["string"]
    return [" ".join(f"{it >> 16}:{it & 0xFFFF}" for it in first), second]


def test_each_customer_gets_its_own_response(site, up, tmp_path):  # noqa: F811
    site.start()
    script, told = tmp_path / "notify", tmp_path / "told"
    script.write_text(f"#!/bin/sh\ncat >> {told}\n")
    script.chmod(0o755)
    told.touch()
    rules = RULES.replace("SCRIPT", str(script)).replace("PIPE", str(site.exabgp.pipe))
    floods = (
        lambda i: udp(f"198.18.{i % 16}.{i % 251}", 123),
        lambda i: tcp("198.18.16.7", 1024 + i, SYN),
        lambda i: udp("198.18.17.7", 123),
    )
    capture = write_pcap(tmp_path / "in.pcap", [packet for make in floods for packet in stream(make, 800, 0, 30)])
    cluster = up("--pcap", capture, prefixes=[ACME, SHOP, BANK, V6, STRANGER], rules=rules)
    actor, victim = cluster.replicas[0], "198.18.17.7/32"

    def diversions_told(action):
        lines = map(json.loads, told.read_text().split("\n")[:-1])
        return {line["prefix"] for line in lines if line["action"] == action and line.get("diverts")}

    eventually(site.has, victim, *PIECES)
    assert site.next_hops(PIECES[5]) == ["192.0.2.9"] * 2 and communities(site, PIECES[5]) == ["65001:777"] * 2
    assert site.next_hops(victim) == ["192.0.2.1"] * 2 and communities(site, victim) == ["64500:666"] * 2
    (rule,) = eventually(site.gobgp.routes, FLOWSPEC)
    assert rule.startswith("[destination: 198.18.16.7/32][protocol: ==tcp][destination-port: ==80][tcp-flags:")
    assert "Destination Port = 80" in eventually(site.frr.rules)[0]
    eventually(lambda: diversions_told("ban") == set(PIECES))
    eventually(lambda: cluster.run("bans").stdout.count("divert by scrub") == 16)
    eventually(lambda: "divert 198.18.0.0/24" in cluster.run("attacks").stdout)

    assert "bannable" in cluster.run("ban", "198.19.0.1", status=1).stderr
    assert "no [[response]] named 'x'" in cluster.run("ban", victim, "--response", "x", status=1).stderr
    assert "as 2001:db8::/48" in cluster.run("ban", "2001:db8::7", "--response", "scrub", "--for", "1h").stdout
    eventually(lambda: site.next_hops("2001:db8::/48") == ["2001:db8:ffff::9"] * 2)
    cluster.run("ban", "2001:db8::7", "--response", "scrub", "--for", "100ms")
    eventually(site.has, victim, *PIECES)

    (tmp_path / "rules.toml").write_text(rules.replace("192.0.2.9", "192.0.2.10"))
    cluster.run("reload")
    eventually(lambda: site.next_hops(PIECES[5]) == ["192.0.2.10"] * 2)
    cluster.run("unban", ACME)
    eventually(site.has, victim)
    eventually(lambda: diversions_told("unban") - {"2001:db8::/48"} == set(PIECES))
    eventually(lambda: "ExaBGP" not in problems(actor))
    assert site.frr.sessions_lost() == 0
