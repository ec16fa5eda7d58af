"""Bans that stand while the rules, the prefixes or the pipe change."""

import os
import signal

from harness import eventually
from packets import stream, udp, write_pcap
from test_evidence import log  # noqa: F401
from test_exabgp import HOST, announcing, exabgp, router, started  # noqa: F401

NET, NET_V6 = "198.18.0.0/20", "2001:db8::/32"


def test_a_longer_confirm_keeps_the_ban_of_a_flood_that_passes_it(up, tmp_path, log):  # noqa: F811
    heavy, light = "2001:db8:0:7::7", "198.18.0.8"
    packets = [*stream(lambda i: udp(heavy, 443), 2000, 0, 10), *stream(lambda i: udp(light, 443), 300, 0, 10)]
    detect = "window_ms = 200\npps = 200000\nhost_pps = 100\nhost_v6_length = 64"
    capture = write_pcap(tmp_path / "in.pcap", packets)
    rules = log.rules(detect, "linger_ms = 600000")
    cluster = up("--aggregators", 1, "--pcap", capture, rules=rules, prefixes=[NET, NET_V6])

    def banned():
        return {ban["prefix"] for ban in cluster.replicas[0].get("/v1/bans")["bans"]}

    eventually(lambda: len(banned()) == 2 and not any(it["active"] for it in cluster.replicas[0].alerts()))
    (tmp_path / "rules.toml").write_text(log.rules(detect, "linger_ms = 600000\nconfirm_ms = 40000"))
    cluster.run("reload")
    eventually(lambda: banned() == {"2001:db8:0:7::/64"})
    cluster.run("prefixes", "add", "2001:db8:0:7::53/128")
    eventually(lambda: banned() == {f"{heavy}/128"})


def test_a_route_that_a_reload_with_another_pipe_leaves_behind_is_named(router, exabgp, up, tmp_path):  # noqa: F811
    cluster = up(prefixes=[NET], rules=announcing(exabgp.pipe, actions="actors = [1]"))
    cluster.run("ban", HOST)
    eventually(router.has, HOST)
    moved = exabgp.pipe.with_name("moved")
    os.mkfifo(moved)
    before = exabgp.bridges()
    exabgp.conf.write_text(exabgp.conf.read_text().replace(str(exabgp.pipe), str(moved)))
    exabgp.process.send_signal(signal.SIGUSR2)
    eventually(lambda: not set(before) & set(exabgp.bridges()))
    cluster.run("unban", HOST)
    (tmp_path / "rules.toml").write_text(announcing(moved, actions="actors = [1]"))
    cluster.run("reload")
    eventually(lambda: f"it holds a route for {HOST} that is no ban's" in cluster.run("status").stdout)
    exabgp.kill()
    exabgp.start()
    eventually(lambda: router.has() and cluster.replicas[1].metric("actions_exabgp_up"))
