"""Hosts and paths as operators have them: second addresses, firewalls, and links of different sizes."""

import json
import socket
import struct
import subprocess
from ipaddress import ip_address

import pytest
from harness import A, B, V6, eventually, need, steady, write_capture
from hosted import LOW, Site, address, await_problem, hosted, own_network  # noqa: F401
from packets import ethernet, udp
from test_inputs import await_cause, link


def ip(words):
    subprocess.run([need("ip"), *words.split()], check=True)


def bring_up(*names):
    for name in names:
        link(f"set {name} addrgenmode none")
        link(f"set {name} up")


@pytest.fixture
def wire(own_network):  # noqa: F811
    """A socket whose frames arrive at the interface `near`."""
    link("add near address 02:00:00:00:00:01 type veth peer name far")
    bring_up("near", "far")
    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as far:
        far.bind(("far", 0))
        yield far


def checksum(data):
    total = sum(struct.unpack(f"!{(len(data) + 1) // 2}H", data + bytes(len(data) % 2)))
    return struct.pack("!H", -total % 0xFFFF)


def summed(source, destination, protocol, load, checksum_at, number=0):
    """An Ethernet frame to `near` with true checksums, without which the kernel merges nothing."""
    ends = ip_address(source).packed + ip_address(destination).packed
    inner = checksum(ends + struct.pack("!HH", protocol, len(load)) + load)
    head = struct.pack("!BBHHHBB", 0x45, 0, 20 + len(load), number, 0x4000, 64, protocol)
    rest = ends + load[:checksum_at] + inner + load[checksum_at + 2 :]
    return bytes.fromhex("0200000000010200000000020800") + head + checksum(head + ends) + rest


def segment(number, load=10):
    tcp = struct.pack("!HHIIBBH4x", 40000, 443, 1 + number * load, 1, 0x50, 0x10, 1000) + bytes(load)
    return summed("100.64.0.9", "192.0.2.7", 6, tcp, 16, number)


def in_vxlan(frame):
    load = struct.pack("!4H2I", 50000, 4789, 16 + len(frame), 0, 0x08000000, 7 << 8) + frame
    return summed("203.0.113.1", "203.0.113.5", 17, load, 6)


def add_tunnel(more="dev near"):
    ip("address add 203.0.113.5/24 dev near")
    link(f"add top type vxlan id 7 dstport 4789 {more} local 203.0.113.5 nolearning")
    bring_up("top")
    return in_vxlan


def add_mirror():
    """As a container's interface would get a port's frames."""
    link("add top type veth peer name copies")
    bring_up("top", "copies")
    for words in (
        "qdisc add dev near ingress",
        "filter add dev near ingress u32 match u32 0 0 action mirred egress mirror dev copies",
    ):
        if subprocess.run([need("tc"), *words.split()]).returncode != 0:
            pytest.skip("needs tc's mirred")
    return bytes


def arrivals(name):
    return json.loads(subprocess.check_output(["ip", "-j", "-s", "link", "show", name]))[0]["stats64"]["rx"]


@pytest.mark.parametrize("arrange", [add_tunnel, add_mirror])
def test_segments_that_offload_has_merged_on_the_way_count_singly_and_are_flagged(wire, up, tmp_path, arrange):
    wrapped = arrange()
    # A network card takes frames in batches, and has receive offload on.
    subprocess.run([need("ethtool"), "-K", "far", "tso", "off"], check=True)
    subprocess.run(["ethtool", "-K", "near", "gro", "on"], check=True)
    (sys := tmp_path / "sys").mkdir()
    batch = f"mount -t sysfs none {sys} && echo 1000000 >{sys}/class/net/near/gro_flush_timeout"
    subprocess.run(["unshare", "--mount", "sh", "-c", batch], check=True)
    cluster = up(replicas=1, rules="version = 1\n[detect]\npps = 1000\n")
    cluster.add_input('interface = "top"')
    train, sent = [wrapped(segment(number)) for number in range(50)], []

    def flood():
        sent.extend(map(wire.send, train * 2))
        return cluster.replicas[0].alerts()

    assert [alert["prefix"] for alert in eventually(flood)] == [A]
    cluster.await_totals({A: (50 * len(sent), len(sent))})
    if arrange is add_mirror:
        assert arrivals("top")["packets"] < len(sent) / 2, "nothing was merged"
    assert "input_offload" not in cluster.replicas[0].get("/v1/status")["detection"]["causes"]


@pytest.mark.parametrize("more", ["dev near", ""], ids=["bound", "unbound"])
def test_frames_that_are_too_large_for_the_port_below_a_tunnel_are_reported(wire, up, more):
    add_tunnel(more)
    link("set far mtu 9000")
    cluster = up(replicas=1)
    cluster.add_input('interface = "top"')
    replica = cluster.replicas[0]
    eventually(lambda: wire.send(in_vxlan(ethernet(udp("198.51.100.1", 1)))) and replica.totals([B])[B][1])
    assert replica.metric("traffic_dropped") == 0
    for _ in range(1000):
        with pytest.raises(OSError):
            wire.send(in_vxlan(segment(0, 1460)))
    await_cause(cluster, "input_drops", "The interface near drops frames")
    eventually(lambda: replica.metric("traffic_dropped") == arrivals("near")["dropped"] == 1000)


def behind_headers(source_port, chain):
    """IPv6 UDP. The chain has the number and the length of each extension."""
    load, following = struct.pack("!4H", source_port, 4444, 408, 1) + bytes(400), 17
    for number, length in reversed(chain):
        load, following = bytes([following, length // 8 - 1]).ljust(length, b"\0") + load, number
    head = struct.pack("!IHBB", 6 << 28, len(load), following, 64)
    return head + ip_address("2001:db8:f::1").packed + ip_address("2001:db8::9").packed + load


@pytest.mark.parametrize(
    "link_header, chain",
    [("86dd", [(60, 80)]), ("86dd", [(44, 8), (60, 512), (43, 400)]), ("88a8000a8100000b884700010140", [(0, 200)])],
    ids=["options", "fragment", "wrapped"],
)
def test_long_ipv6_headers_hide_no_flood_from_a_limit_on_its_kind(wire, up, link_header, chain):
    limit = '[[detect.limit]]\nmatch = { protocol = "udp", source_ports = [123] }\nhost_pps = 1000\n'
    cluster = up(replicas=1, rules=f"version = 1\n[detect]\npps = 1000000\n{limit}")
    cluster.add_input('interface = "near"')
    replica, sent = cluster.replicas[0], []

    def flood(source_port):
        frame = bytes.fromhex("020000000001020000000002" + link_header) + behind_headers(source_port, chain)
        sent.extend(wire.send(frame) for _ in range(200))
        return replica.alerts()

    for _ in range(10):
        assert flood(443) == []
        eventually(lambda: replica.totals([V6])[V6][1] == len(sent))
    assert [(alert["prefix"], alert["match"]) for alert in eventually(flood, 123)] == [
        ("2001:db8::9/128", "udp from 123")
    ]
    cluster.await_totals({V6: (len(behind_headers(123, chain)) * len(sent), len(sent))})


def test_jumbo_hosts_on_an_ordinary_path_flag_a_thousand_floods(own_network, up, tmp_path):  # noqa: F811
    link("set lo mtu 9000 gso_max_segs 1")
    prefixes = [f"10.{i // 256}.{i % 256}.0/24" for i in range(1000)]
    victims = [prefix.replace("0/24", "7") for prefix in prefixes]
    packets = [packet for i, victim in enumerate(victims) for packet in steady(victim, 100, i / 1e5, 1 + i / 1e5)]
    capture = write_capture(tmp_path / "in.pcap", packets)
    rules = "version = 1\n[detect]\npps = 50\nwindow_ms = 200\n"
    with Site.dropping(None, "ip protocol udp ip length gt 1500"):
        cluster = up("--aggregators", 3, replicas=1, prefixes=prefixes, rules=rules)
        cluster.add_input(f'pcap = "{capture}"\nstart_file = "{tmp_path}/start"')
        (tmp_path / "start.new").write_text("0")
        (tmp_path / "start.new").rename(tmp_path / "start")
        eventually(lambda: {alert["prefix"] for alert in cluster.replicas[0].alerts()} == set(prefixes))
        cluster.await_totals(dict.fromkeys(prefixes[::9], (10_000, 100)))


def test_status_asks_for_smaller_datagrams_while_a_route_or_a_path_is_narrow(own_network, up):  # noqa: F811
    def says(words):
        return words in cluster.run("status").stdout

    link("set lo mtu 1500 gso_max_segs 1")
    cluster = up(replicas=1)
    assert not says("datagram_bytes")
    link("set lo mtu 1400")
    eventually(says, "Set datagram_bytes = 1372")
    link("set lo mtu 1500")
    eventually(lambda: not says("datagram_bytes"))
    with Site.dropping(None, f"udp sport {Site.port(cluster.replicas[0])} ip length gt 1400"):
        eventually(says, "Datagrams of 1472 bytes are lost between this node and replica 0")
    eventually(lambda: not says("datagram_bytes"))


def test_a_firewall_for_the_nodes_addresses_stops_no_command_and_no_ban(hosted, wire, monkeypatch):  # noqa: F811
    site = hosted(founded=False)
    first, workstation = "198.18.1.1", "198.18.1.2"
    for other in (first, workstation):
        ip(f"address add {other}/32 dev lo")
    for host in map(address, site.hosts):
        ip(f"route replace local {host} dev lo table local src {first}")
    connect = socket.create_connection
    monkeypatch.setattr(socket, "create_connection", lambda to, timeout, *_: connect(to, timeout, (workstation, 0)))
    site.file.write_text(site.file.read_text() + '\n[[input]]\nreplicas = [2]\ninterface = "near"\n')
    rules = 'version = 1\n[detect]\npps = 500\n[actions]\njson_lines = "bans.jsonl"\nactors = [0]\n'
    (site.dir / "rules.toml").write_text(rules)
    site.push()

    with site.dropping(f"ip saddr {first} tcp flags syn"):
        site.found()
        victim = LOW.replace("0/24", "7")

        def flood():
            for _ in range(500):
                wire.send(ethernet(udp(victim, 1)))
            return [ban["prefix"] for ban in site.replicas[0].get("/v1/bans")["bans"]]

        assert eventually(flood) == [f"{victim}/32"]


def test_a_replica_whose_port_is_translated_is_named_with_the_remedy(own_network, up):  # noqa: F811
    cluster = up(replicas=1)
    rule = f"udp sport {Site.port(cluster.replicas[0])} udp sport set 9999"
    subprocess.run(
        [need("nft"), f"table ip path {{ chain in {{ type filter hook input priority 0; {rule}; }}; }}"], check=True
    )
    await_problem(cluster.switches[:1], "take any address translation out of the path")
