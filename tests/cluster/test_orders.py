"""Orders and rules do what they say, or the command says why not."""

import http.client
import http.server
import json
import shutil
import signal
import subprocess
import threading
import time

import pytest
from harness import PROGRAM, eventually
from packets import stream, udp, write_pcap
from test_actors import HOST, HOST_V6, bans, outputs  # noqa: F401
from test_rules import rules

NET = "192.0.2.0/24"


def flow(address, per_second, start, end):
    return stream(lambda i: udp(address, 123, source=i), per_second, start, end)


def order(replica, verb, prefix, **more):
    status, answer = replica.call(f"/v1/{verb}", json.dumps({"prefix": prefix, **more}))
    assert status == 200, answer
    return answer


def unban_without(lacking, replica, prefix, **more):
    """An unban that takes effect, though these nodes do not answer."""
    status, answer = replica.call("/v1/unban", json.dumps({"prefix": prefix, **more}))
    assert (status, answer.get("in_force"), answer.get("lacking")) == (504, True, lacking), answer
    return answer


@pytest.fixture
def out(outputs):  # noqa: F811
    return outputs


@pytest.mark.parametrize("stale", [0, 2])
def test_an_actor_with_old_rules_bans_nothing_that_the_others_forbid(up, tmp_path, out, stale):
    packets = flow("192.0.2.1", 3000, 0, 20) + flow("198.51.100.1", 12_000, 0, 20)
    quiet = out.rules().replace("pps = 2000", "pps = 100000")
    prefixes = [NET, "198.51.100.0/24", "198.51.100.1/32", HOST]
    cluster = up("--pcap", write_pcap(tmp_path / "in.pcap", packets), prefixes=prefixes, rules=quiet)
    old, new = cluster.replicas[stale], cluster.replicas[1]
    old.stop()
    (tmp_path / "old.toml").write_text(out.rules())
    raised = out.rules().replace("pps = 2000", f'pps = 5000\nallow = ["198.51.100.1", "{HOST}"]')
    (tmp_path / "rules.toml").write_text(raised)
    cluster.run("reload", status=1)
    own = shutil.copy(cluster.file, cluster.dir / "old.toml")
    own.write_text(own.read_text().replace(str(tmp_path / "rules.toml"), str(tmp_path / "old.toml")))
    old.argv = [own if it == str(cluster.file) else it for it in old.argv]
    old.start()
    eventually(lambda: f"replica {stale} has other rules" in cluster.run("status", status=1).stdout)
    eventually(lambda: len({it["id"] for it in old.get("/v1/peer/attacks")["attacks"]}) == 2)
    assert "other rules" in order(old, "peer/ban", HOST)["warning"]
    # Long enough for it to prove both floods by its own rules.
    time.sleep(3)
    order(new, "ban", "192.0.2.9")
    eventually(lambda: out.told() and out.speaker.commands())
    assert (out.told(), out.speaker.commands()) == (["192.0.2.9 ban"], [("announce", "192.0.2.9/32")])
    assert set(bans(old)) == {"192.0.2.9/32"}


@pytest.mark.parametrize("fault", ["restart", "away", "no actor"])
def test_the_host_that_ran_the_ban_script_runs_the_unban(up, tmp_path, fault):
    script, calls = tmp_path / "notify", tmp_path / "calls"
    script.write_text(f"#!/bin/sh\necho $4 $(grep -o '\"actor\":.') >> {calls}\n")
    script.chmod(0o755)
    text = rules(f'[actions]\nactors = [0, 1, 2]\n[actions.script]\npath = "{script}"\n')
    cluster = up(rules=text)
    first, second, _ = cluster.replicas

    def told(*expected):
        eventually(lambda: calls.exists() and calls.read_text().replace('"actor":', "").splitlines() == list(expected))

    first.stop()
    cluster.run("ban", HOST)
    told("ban 1")
    if fault == "no actor":
        (tmp_path / "rules.toml").write_text(text.replace("[0, 1, 2]", "[0, 2]"))
    first.start()
    eventually(first.ready)
    cluster.run("reload")
    eventually(first.metric, "actions_in_force")
    if fault == "away":
        second.stop()
        assert "replica 1 has not answered" in cluster.run("unban", HOST, status=1).stderr
        told("ban 1", "unban 0")
        second.start()
    else:
        cluster.run("unban", HOST)
    told("ban 1", *["unban 0"] * (fault == "away"), "unban 1")


def test_an_order_says_what_it_has_not_achieved(up, tmp_path, out):
    text = out.rules().replace("[actions.exabgp]", "[actions.exabgp]\nmax_announcements = 2")
    cluster = up(rules=text)
    eventually(cluster.replicas[0].metric, "actions_exabgp_up")
    for prefix in (HOST, NET):
        cluster.run("ban", prefix)
    assert "no route until there is room, as max_announcements is 2" in cluster.run("ban", "192.0.2.8").stdout
    assert f"no longer banned, but the ban of {NET} still covers it" in cluster.run("unban", HOST).stdout
    eventually(lambda: cluster.run("ban", "192.0.2.8").stdout == "192.0.2.8/32 is banned.\n")

    (tmp_path / "rules.toml").write_text(text.replace("notify", "notfy"))
    assert "notfy is missing or not executable" in cluster.run("check", status=1).stderr
    cluster.run("reload")
    eventually(lambda: "notfy is missing" in cluster.run("status").stdout)
    assert "notfy is missing" in cluster.run("ban", NET).stdout


def test_one_request_text_may_serve_any_orders(up, out):
    replica = up(rules=out.rules()).replicas[1]
    for verb, prefix, expected in (("ban", HOST, {HOST}), ("unban", HOST, set()), ("ban", NET, {NET})):
        order(replica, verb, prefix, request="ticket 7")
        assert set(bans(replica)) == expected
    # This could be a late attempt at the first order, so it is refused, and not passed over in silence.
    assert replica.call("/v1/ban", json.dumps({"prefix": HOST, "request": "ticket 7"}))[0] == 409
    assert set(bans(replica)) == {NET}


def test_a_retry_undoes_no_later_order(up, out):
    replicas = up(rules=out.rules()).replicas
    order(replicas[0], "ban", HOST, request="first")
    order(replicas[1], "unban", HOST)
    assert "lifted since" in order(replicas[2], "ban", HOST, request="first")["warning"]
    assert bans(replicas[0]) == {}


def test_confirmed_orders_outlast_an_old_folder_of_the_only_actor(up, tmp_path, out):
    actor = up(rules=out.rules("actors = [0]")).replicas[0]
    order(actor, "ban", HOST, request="first")
    old = (actor.data_dir / "bans").read_text()
    order(actor, "unban", HOST)
    order(actor, "ban", NET)
    actor.stop()
    (actor.data_dir / "bans").write_text(old)
    actor.start()
    eventually(actor.ready)
    eventually(lambda: set(bans(actor)) == {NET})


@pytest.mark.parametrize("actors", [1, 3])
def test_only_the_witnesses_confirm_an_order(up, out, actors):
    cluster = up(rules=out.rules())
    actor = cluster.replicas[0]
    for node in cluster.replicas[actors:]:
        node.stop()
    eventually(lambda: order(actor, "ban", HOST, request="saved") and out.told())
    for node in cluster.witnesses:
        node.stop()
    unban_without([f"replica {it.id}" for it in cluster.replicas[actors:]] + ["witnesses"], actor, HOST, request="lift")
    eventually(lambda: out.told() == ["192.0.2.7 ban", "192.0.2.7 unban"])
    assert not actor.get("/v1/bans")["fresh"]
    eventually(lambda: "only the actors keep them" in str(actor.get("/v1/status")["problems"]))
    for node in cluster.witnesses + cluster.replicas[actors:]:
        node.start()
    eventually(lambda: actor.metric("actions_backed_up") == 0)
    eventually(lambda: order(actor, "unban", HOST, request="lift"))


def test_the_ban_script_of_a_flood_is_undone_though_every_actor_loses_its_folder(up, tmp_path, out):
    text = out.rules("")
    cluster = up("--pcap", write_pcap(tmp_path / "in.pcap", flow("192.0.2.7", 12_000, 0, 5)), rules=text)
    eventually(out.told)
    # The witnesses take this after the record of the script, which does not wait for them if they are slow.
    eventually(lambda: order(cluster.replicas[0], "ban", "192.0.2.9", request="later"))
    cluster.stop()
    for replica in cluster.replicas:
        shutil.rmtree(replica.data_dir)
    up(rules=text)
    eventually(lambda: "192.0.2.7 unban" in out.told())


@pytest.mark.parametrize("folders_left", [1, 0])
def test_a_restore_brings_no_lifted_ban_back(up, tmp_path, out, folders_left):
    cluster = up(replicas=4, rules=out.rules("actors = [0, 1]"))
    first, second = cluster.replicas[:2]
    for prefix in (HOST, HOST_V6):
        eventually(lambda: order(first, "ban", prefix, request="before"))
    cluster.run("backup", tmp_path / "backup")
    eventually(lambda: order(first, "unban", HOST, request="after"))
    first.stop()
    second.stop(signal.SIGTERM)
    shutil.rmtree(first.data_dir)
    # An actor reads the files of dead ones on its own host.
    second.data_dir.rename(tmp_path / "elsewhere")
    cluster.run("restore", tmp_path / "backup")
    out.speaker.restart()
    first.start()
    suspended = eventually(lambda: first.get("/v1/bans")["suspended"])
    assert [(ban["prefix"], ban["cause"]) for ban in suspended] == [(HOST, "restore"), (HOST_V6, "restore")]
    eventually(lambda: "ban --suspended" in str(first.get("/v1/status")["problems"]))
    assert bans(first) == {} and cluster.run("bans").stdout.count("is suspended") == 2
    assert not first.get("/v1/bans")["fresh"]
    if folders_left:
        (tmp_path / "elsewhere").rename(second.data_dir)
        second.start()
    else:
        unban_without(["replica 1"], first, HOST)
        cluster.run("ban", "--suspended")
    eventually(lambda: bans(first) == {HOST_V6: (True, True)} and not first.get("/v1/bans")["suspended"])
    assert out.speaker.commands() == [("announce", HOST_V6)]
    eventually(lambda: first.get("/v1/bans")["fresh"])


def test_a_second_bridge_and_a_log_that_cannot_be_made_are_named(up, tmp_path, out):
    cluster = up(rules=out.rules("actors = [0]"))
    actor = cluster.replicas[0]
    eventually(actor.metric, "actions_exabgp_up")
    with subprocess.Popen([PROGRAM, "exabgp", out.speaker.path], stdin=subprocess.PIPE, stdout=subprocess.DEVNULL):
        eventually(lambda: "a second ExaBGP waits" in str(actor.get("/v1/status")["problems"]))
        shutil.rmtree(out.log.parent)
        eventually(lambda: f"cannot write to {out.log}" in str(actor.get("/v1/status")["problems"]))
        order(actor, "ban", HOST)
        eventually(lambda: out.told() and out.speaker.commands() == [("announce", HOST)])


def test_a_victim_in_a_busy_prefix_is_named_and_banned_again_after_an_unban(up, tmp_path, out):
    packets = sum((flow(f"192.0.2.{host}", 1200, 0, 18) for host in (1, 2, 3)), [])
    packets += flow("192.0.2.7", 12_000, 2, 4) + flow("192.0.2.7", 12_000, 13, 16)
    text = out.rules("").replace("hold_ms = 200", "hold_ms = 5000")
    cluster = up("--pcap", write_pcap(tmp_path / "in.pcap", packets), rules=text)
    eventually(out.told)
    eventually(lambda: cluster.run("attacks").stdout.count("192.0.2.7") == 2)
    cluster.run("unban", HOST, "--for", "4s")
    eventually(lambda: out.told() == ["192.0.2.7 ban", "192.0.2.7 unban", "192.0.2.7 ban"])
    assert len(cluster.replicas[0].alerts()) == 1


def test_a_history_of_a_later_release_is_refused_and_kept(up):
    first = up().replicas[0]
    first.stop()
    first.data_dir.mkdir(exist_ok=True)
    (first.data_dir / "attacks").write_text('{"version":6,"serial":1,"attack":{"active":false},"crc":"b38ed678"}\n')
    first.start()
    eventually(lambda: "has version 6" in (first.log.read_text() if first.gone() else str(first.get("/v1/status"))))
    assert (first.data_dir / "attacks").read_text().startswith('{"version":6')


def test_an_active_alert_shows_the_limit_of_a_reload(up, tmp_path):
    text = rules().replace("hold_ms = 200", "hold_ms = 60000")
    cluster = up("--pcap", write_pcap(tmp_path / "in.pcap", flow("192.0.2.7", 12_000, 0, 10)), rules=text)
    replica = cluster.replicas[0]
    eventually(replica.alerts)
    (tmp_path / "rules.toml").write_text(text.replace("pps = 2000", "pps = 3000"))
    cluster.run("reload")
    for listing in (replica.alerts, lambda: replica.get("/v1/attacks")["attacks"]):
        eventually(lambda: [it["limit"]["packets_per_s"] for it in listing()] == [3000])


def test_an_order_that_a_silent_node_may_have_is_not_called_refused(up, out):
    cluster = up(replicas=2, rules=out.rules("actors = [0]"))
    actor, other = cluster.replicas
    eventually(lambda: order(other, "ban", HOST))
    actor.pause()
    status, answer = other.call("/v1/unban", json.dumps({"prefix": HOST}))
    assert status == 504 and "not known whether" in answer["error"]
    other.stop()
    assert "not known whether" in cluster.run("unban", HOST, status=1).stderr
    actor.stop()
    other.start()
    assert eventually(lambda: other.call("/v1/unban", json.dumps({"prefix": HOST})))[0] == 503


def proxy_to(address):
    class Proxy(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            upstream = http.client.HTTPConnection(address, timeout=3)
            try:
                upstream.request(self.command, self.path, body, dict(self.headers))
                answer = upstream.getresponse()
                status, headers, body = answer.status, answer.getheaders(), answer.read()
            except OSError:
                status, headers, body = 502, [("Content-Length", "0")], b""
            self.send_response_only(status)
            for header in headers:
                self.send_header(*header)
            self.end_headers()
            self.wfile.write(body)

        do_GET = do_POST

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"127.0.0.1:{server.server_port}"


def test_an_order_that_a_proxy_answers_for_is_not_called_refused(up, out):
    cluster = up(replicas=2, rules=out.rules("actors = [0]"))
    actor, other = cluster.replicas
    address, own = actor.url.removeprefix("http://"), cluster.dir / "other.toml"
    own.write_text(cluster.file.read_text().replace(f'http = "{address}"', f'http = "{proxy_to(address)}"'))
    other.argv = [str(own) if word == str(cluster.file) else word for word in other.argv]
    other.restart()
    eventually(lambda: order(other, "ban", "192.0.2.1"))
    actor.pause()
    threading.Timer(0.5, actor.send, [signal.SIGKILL]).start()
    status, answer = other.call("/v1/ban", json.dumps({"prefix": HOST}))
    assert status == 504 and "not known whether" in answer["error"]


def test_an_actor_that_is_cut_off_says_that_its_lists_may_be_out_of_date(up, out):
    cluster = up(rules=out.rules())
    first, *others = cluster.replicas
    eventually(lambda: order(first, "ban", HOST))
    eventually(lambda: not first.get("/v1/peer/attacks")["unheard"])
    for node in others:
        node.stop()
    eventually(lambda: first.get("/v1/bans")["fresh"] and first.get("/v1/attacks")["fresh"])
    for node in cluster.switches + cluster.witnesses:
        node.stop()
    for command in ("bans", "attacks"):
        eventually(lambda: "may be out of date" in cluster.run(command).stdout)
    assert not first.get("/v1/peaks")["fresh"]
