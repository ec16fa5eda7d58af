"""One ban runs the script once and makes one route, whichever replicas die."""

import fcntl
import json
import os
import re
import shutil
import signal
import time
from pathlib import Path

import pytest
from bgp import Speaker
from harness import ROOT, Cluster, eventually, steady, write_capture
from packets import stream, udp, write_pcap
from test_rules import VICTIM, rules

HOST, HOST_V6 = "192.0.2.7/32", "2001:db8::7/128"


class Outputs:
    """A speaker, a file of JSON lines and a script. While the file `hold` exists, an unban script does not finish."""

    def __init__(self, folder):
        (folder / "lines").mkdir()
        self.speaker, self.log = Speaker(folder / "pipe"), folder / "lines/actions.jsonl"
        self.script, self.calls, self.hold, self.pid = (folder / name for name in ("notify", "calls", "hold", "pid"))
        wait = f"[ $4 = unban ] && echo $$ > {self.pid} && while [ -e {self.hold} ]; do sleep 0.05; done"
        self.script.write_text(f"#!/bin/sh\n{wait}\necho $1 $4 >> {self.calls}\n")
        self.script.chmod(0o755)

    def rules(self, more="linger_ms = 1000", script=True):
        text = f'[actions]\n{more}\njson_lines = "{self.log}"\n[actions.exabgp]\npipe = "{self.speaker.path}"\n'
        return rules(text + script * f'[actions.script]\npath = "{self.script}"\ntimeout_ms = 200_000\n')

    def lines(self):
        return [json.loads(line) for line in self.log.read_text().splitlines()] if self.log.exists() else []

    def logged(self):
        return sorted(line["action"] for line in self.lines())

    def told(self):
        return self.calls.read_text().splitlines() if self.calls.exists() else []


@pytest.fixture
def outputs(tmp_path):
    made = Outputs(tmp_path)
    yield made
    made.hold.unlink(missing_ok=True)
    made.speaker.close()


def flood(folder, seconds, start=1):
    return write_capture(folder / "in.pcap", [(0, "198.51.100.1", 100)] + steady("192.0.2.1", 12_000, start, seconds))


def flood_at_last(folder, seconds, start=1):
    """Its one source is replayed at the last of three replicas. A ban would wait for an ingress that has died."""
    packets = stream(lambda i: udp("192.0.2.1", 123, source=2), 12_000, start, seconds)
    return write_pcap(folder / "in.pcap", [(0, udp("198.51.100.1", 123)), *packets])


def bans(replica):
    return {ban["prefix"]: (ban["by_hand"], ban["blackholed"]) for ban in replica.get("/v1/bans")["bans"]}


def unban_while_first_may_be_away(cluster, prefix):
    status, answer = cluster.replicas[1].call("/v1/unban", json.dumps({"prefix": prefix}))
    assert status == 200 or answer.get("lacking") == ["replica 0"], answer


@pytest.mark.parametrize("killed", ["before", "after"])
def test_another_replica_acts_for_a_dead_one(up, tmp_path, outputs, killed):
    cluster = up("--pcap", flood_at_last(tmp_path, 6, start=2), rules=outputs.rules())
    if killed == "after":
        eventually(lambda: len(outputs.lines()) == 2)
    cluster.replicas[0].stop()
    eventually(lambda: len(outputs.lines()) == 4 and len(outputs.told()) == 2 and len(outputs.speaker.commands()) == 2)
    cluster.stop()
    assert outputs.speaker.commands() == [("announce", VICTIM), ("withdraw", VICTIM)]
    assert outputs.told() == ["192.0.2.1 ban", "192.0.2.1 unban"]
    assert [line["actor"] for line in outputs.lines() if line["action"] == "withdraw"] in ([1], [2])


def kill_at_next_write(node, folder, cause=lambda: None):
    """The kernel kills the node inside its write to any file in the folder, which `cause` may bring about."""
    file = os.open(folder, os.O_RDONLY)
    fcntl.fcntl(file, fcntl.F_SETOWN, node.pid)
    fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGKILL)
    fcntl.fcntl(file, fcntl.F_NOTIFY, fcntl.DN_MODIFY)
    cause()
    eventually(node.gone)
    os.close(file)


@pytest.mark.parametrize("returns", [True, False])
@pytest.mark.parametrize("action", ["ban", "unban"])
def test_a_kill_in_the_middle_of_an_action_repeats_nothing(up, tmp_path, outputs, action, returns):
    cluster = up("--pcap", flood_at_last(tmp_path, 5), rules=outputs.rules(script=False))
    first = cluster.replicas[0]
    if action == "unban":
        eventually(lambda: len(outputs.lines()) == 2)
    kill_at_next_write(first, outputs.log.parent)
    eventually(lambda: action in outputs.logged())
    if returns:
        first.start()
    eventually(lambda: {"unban", "withdraw"} <= set(outputs.logged()))
    # A repeat of the last action would come within the linger time and one takeover for each actor.
    time.sleep(3)
    cluster.stop()
    assert outputs.speaker.commands() == [("announce", VICTIM), ("withdraw", VICTIM)]
    assert outputs.logged() == ["announce", "ban", "unban", "withdraw"]


@pytest.mark.parametrize("returns", [True, False])
@pytest.mark.parametrize("moment", ["before ban", "after ban", "before unban"])
def test_a_kill_around_the_start_of_a_script_neither_loses_nor_repeats_it(up, outputs, moment, returns):
    cluster = up(rules=rules(f'[actions.script]\npath = "{outputs.script}"\ntimeout_ms = 200_000\n'))
    first = cluster.replicas[0]
    cluster.run("ban", HOST_V6)
    eventually(lambda: first.metric("actions_backed_up") and outputs.told())
    if moment == "after ban":
        # It is tried until it can start, and the next write is then the note that it has.
        outputs.script.chmod(0o644)
        cluster.run("ban", HOST)
        eventually(first.metric, "action_script_failures")
        kill_at_next_write(first, first.data_dir, lambda: outputs.script.chmod(0o755))
    elif moment == "before ban":
        kill_at_next_write(first, first.data_dir, lambda: cluster.run("ban", HOST))
    else:
        cluster.run("ban", HOST)
        eventually(lambda: first.metric("actions_backed_up") == 2 and len(outputs.told()) == 2)
        kill_at_next_write(first, first.data_dir, lambda: unban_while_first_may_be_away(cluster, HOST))
    if returns:
        first.start()
    if moment != "before unban":
        eventually(lambda: len(outputs.told()) == 2)
        unban_while_first_may_be_away(cluster, HOST)
    eventually(lambda: len(outputs.told()) == 3)
    cluster.stop()
    assert outputs.told()[1:] == ["192.0.2.7 ban", "192.0.2.7 unban"]


@pytest.mark.parametrize("fault", ["stop", "stop all", "crash all"])
def test_an_unban_script_finishes_whatever_ends_its_replica(up, outputs, fault):
    cluster = up(rules=outputs.rules())
    first = cluster.replicas[0]
    cluster.run("ban", HOST)
    eventually(outputs.told)
    outputs.hold.touch()
    cluster.run("unban", HOST)
    script = int(eventually(lambda: outputs.pid.exists() and outputs.pid.read_text()))
    number = signal.SIGKILL if fault == "crash all" else signal.SIGTERM
    first.send(number)
    if fault == "stop":
        # Longer than a stop waits for a ban script.
        time.sleep(6)
        assert Path(f"/proc/{script}").exists() and int(outputs.pid.read_text()) == script
    else:
        os.killpg(script, number)
    outputs.hold.unlink()
    eventually(lambda: first.gone() and len(outputs.told()) == 2)
    cluster.stop()
    assert outputs.told() == ["192.0.2.7 ban", "192.0.2.7 unban"]


@pytest.mark.parametrize("aggregators, disks", [(0, "kept"), (0, "lost"), (3, "lost")])
def test_a_ban_by_hand_outlasts_a_restart_of_everything(up, outputs, aggregators, disks):
    start = dict(replicas=4, prefixes=["192.0.0.0/16", "2001:db8::/32"], rules=outputs.rules())
    cluster = up("--aggregators", aggregators, **start)
    cluster.run("ban", HOST)
    assert cluster.replicas[3].call("/v1/ban", json.dumps({"prefix": HOST_V6}))[0] == 200
    refusals = (("203.0.113.1", "in no tracked prefix"), ("192.0.0.0/16", "wider than /24"), ("x", "not a prefix"))
    for address, cause in refusals:
        assert cause in cluster.run("ban", address, status=1).stderr
    assert "is not banned" in cluster.run("unban", VICTIM, status=1).stderr
    eventually(lambda: cluster.replicas[0].metric("actions_backed_up") == 2)
    eventually(lambda: len(outputs.told()) == 2)

    cluster.stop()
    outputs.speaker.restart()
    for replica in cluster.replicas if disks == "lost" else []:
        shutil.rmtree(replica.data_dir, ignore_errors=True)
    cluster = up(**start)
    for replica in cluster.replicas:
        eventually(lambda: bans(replica) == {HOST: (True, True), HOST_V6: (True, True)})
    assert disks == "lost" or len(outputs.told()) == 2
    cluster.replicas[0].stop()
    assert "in force, but is not confirmed: replica 0" in cluster.run("unban", HOST_V6, status=1).stderr
    eventually(lambda: outputs.speaker.commands()[2:] == [("withdraw", HOST_V6)])
    _, ban, exemption = cluster.run("bans").stdout.splitlines()
    assert ban.startswith(HOST) and exemption.startswith(f"{HOST_V6} is exempt")


def test_an_unban_is_not_undone_by_the_running_alert(up, tmp_path, outputs):
    cluster = up("--pcap", flood(tmp_path, 60), rules=outputs.rules().replace("hold_ms = 200", "hold_ms = 1500"))
    eventually(outputs.speaker.commands)
    assert f"but {VICTIM} is" in cluster.run("unban", "192.0.2.0/24", status=1).stderr
    cluster.run("ban", HOST)
    eventually(lambda: len(outputs.speaker.commands()) == 2)
    assert cluster.run("unban", "--all").stdout.startswith("Every ban is lifted.\nWhat was banned is exempt")
    assert bans(cluster.replicas[2]) == {}
    eventually(lambda: len(outputs.speaker.commands()) == 4)
    cluster.replicas[0].restart()
    # Long enough for the new life to flag the flood and prove its victim.
    time.sleep(4)
    assert [alert["active"] for alert in cluster.replicas[1].alerts()] == [True]
    assert [verb for verb, _ in outputs.speaker.commands()] == ["announce"] * 2 + ["withdraw"] * 2
    for arguments in (["unban"], ["unban", "--all", HOST], ["ban", "--all"], ["unban", HOST, "--for", "2 weeks"]):
        assert cluster.run(*arguments, status=2).stderr
    for verb, body in (("ban", {"all": True}), ("unban", {"all": False}), ("unban", {}), ("peer/board", {})):
        assert cluster.replicas[0].call(f"/v1/{verb}", json.dumps(body))[0] == 400
    for time_ms in (-1, 0.5, "1", 2**63):
        assert cluster.replicas[0].call("/v1/unban", json.dumps({"all": True, "for_ms": time_ms}))[0] == 400
    assert f"{VICTIM} is exempt until" in cluster.run("bans").stdout
    assert f"{VICTIM} is over its limit, but is exempt" in cluster.run("status").stdout
    cluster.run("unban", VICTIM, "--for", 0)
    eventually(lambda: outputs.speaker.commands()[4:] == [("announce", VICTIM)])


def test_an_unban_that_waits_at_a_paused_actor_works_once(up, outputs):
    cluster = up(rules=outputs.rules())
    first, _, last = cluster.replicas
    cluster.run("ban", HOST)
    order = json.dumps({"prefix": HOST, "request": "mine"})
    signed = first.headers("/v1/peer/unban", order)
    first.pause()
    waiting = first.connect()
    waiting.request("POST", "/v1/peer/unban", order, signed)
    # Not even a new unban is told that there is no ban, since the paused actor has it.
    for attempt in (order, order, json.dumps({"prefix": HOST})):
        assert last.call("/v1/unban", attempt)[1]["lacking"] == ["replica 0"]
    assert last.call("/v1/ban", json.dumps({"prefix": HOST}))[0] == 200
    first.send(signal.SIGCONT)
    answer = waiting.getresponse()
    assert answer.status == 503 or "banned again since" in json.load(answer)["warning"]
    waiting.close()
    eventually(lambda: bans(first) == {HOST: (True, True)})


def test_a_route_that_exabgp_refuses_is_not_listed_and_is_tried_again(up, outputs):
    outputs.speaker.refused = HOST
    cluster = up(rules=outputs.rules())
    for host in (HOST, HOST_V6):
        cluster.run("ban", host)
    eventually(lambda: f"ExaBGP refuses the route for {HOST}" in cluster.run("status").stdout)
    eventually(lambda: bans(cluster.replicas[1]) == {HOST: (True, False), HOST_V6: (True, True)})
    outputs.speaker.refused = None
    eventually(lambda: bans(cluster.replicas[1])[HOST] == (True, True))


def test_the_default_actors_are_not_retired_ones(up, tmp_path, outputs):
    cluster = up("--pcap", flood(tmp_path, 60), replicas=4, rules=rules(pps=1000))
    for replica in cluster.replicas[:3]:
        cluster.run("ingress", "retire", replica.id)
    (tmp_path / "rules.toml").write_text(outputs.rules("actors = [0]"))
    assert "every one of the actors is retired" in cluster.run("check", status=1).stderr
    (tmp_path / "rules.toml").write_text(outputs.rules().replace("pps = 2000", "pps = 1000"))
    cluster.run("reload")
    eventually(lambda: outputs.speaker.commands() == [("announce", VICTIM)] and outputs.told() == ["192.0.2.1 ban"])


def test_bans_need_neither_a_witness_nor_a_switch(up, outputs):
    cluster = up(rules=outputs.rules())
    eventually(lambda: cluster.replicas[0].get("/v1/bans")["fresh"])
    for node in cluster.witnesses + cluster.switches:
        node.stop()
    assert "is in force" in cluster.run("ban", HOST, status=1).stderr
    eventually(lambda: outputs.told() and outputs.speaker.commands())
    cluster.replicas[0].stop()
    assert "is in force" in cluster.run("unban", HOST, status=1).stderr
    eventually(lambda: outputs.told() == ["192.0.2.7 ban", "192.0.2.7 unban"])
    eventually(lambda: outputs.speaker.commands() == [("announce", HOST), ("withdraw", HOST)])


def test_actors_whose_totals_are_always_stale_still_lift_a_blackhole(up, tmp_path, outputs):
    cluster = up()
    cluster.stop()
    cluster.file.write_text(re.sub(r"freshness_bound_ms = .*", "freshness_bound_ms = 1", cluster.file.read_text()))
    up("--pcap", flood(tmp_path, 4), rules=outputs.rules("linger_ms = 500"))
    eventually(lambda: outputs.speaker.commands() == [("announce", VICTIM), ("withdraw", VICTIM)])


@pytest.mark.parametrize("disks", ["kept", "lost"])
def test_the_bans_of_0_6_1_are_taken_over(tmp_path, outputs, disks):
    # Release 0.6.1 wrote this folder. It had banned three hosts by hand, and lifted one ban while replica 2 was away.
    folder = shutil.copytree(ROOT / "tests/fixtures/bans-0.6.1", tmp_path / "cluster")
    (folder / "rules.toml").write_text(outputs.rules(script=False))
    # The second start must not take the bans from the totals again.
    for expected in ([HOST, HOST_V6], [HOST_V6]):
        for replica in folder.glob("replica-?") if disks == "lost" else []:
            shutil.rmtree(replica)
        cluster = Cluster(folder)
        try:
            for replica in cluster.replicas:
                eventually(lambda: [ban["prefix"] for ban in replica.get("/v1/peer/bans")["bans"]] == expected)
            cluster.run("unban", expected[0])
        finally:
            cluster.stop()


def test_the_bans_of_0_4_0_are_taken_over(tmp_path, outputs):
    # Release 0.4.0 wrote this folder. It had banned two hosts by hand, told its script of both, and lifted a third ban.
    folder = shutil.copytree(ROOT / "tests/fixtures/bans-0.4.0", tmp_path / "cluster")
    (folder / "rules.toml").write_text(outputs.rules())
    cluster = Cluster(folder)
    try:
        eventually(lambda: bans(cluster.replicas[1]) == {HOST: (True, True), HOST_V6: (True, True)})
        cluster.run("unban", HOST)
        eventually(lambda: outputs.told() == ["192.0.2.7 unban"])
    finally:
        cluster.stop()


def test_the_bans_of_0_3_0_are_taken_over(tmp_path, outputs):
    # Release 0.3.0 wrote this folder, and was killed. It had banned two hosts by hand, lifted a third ban, and banned
    # 192.0.2.1 for a flood. Then, with no witness left, it had banned 198.51.100.1, which only its notes have.
    folder = shutil.copytree(ROOT / "tests/fixtures/bans-0.3.0", tmp_path / "cluster")
    (folder / "rules.toml").write_text(outputs.rules())
    cluster = Cluster(folder)
    try:
        eventually(lambda: bans(cluster.replicas[1]) == {HOST: (True, True), HOST_V6: (True, True)})
        # It kept no record of which script it had told, so this one hears of the bans that stand too.
        told = ["192.0.2.1 unban", "192.0.2.7 ban", "198.51.100.1 unban", "2001:db8::7 ban"]
        eventually(lambda: sorted(outputs.told()) == told)
        assert "192.0.2.0/24" in cluster.run("attacks").stdout
    finally:
        cluster.stop()


def test_a_restarted_actor_withdraws_the_route_of_a_ban_that_was_lifted_meanwhile(up, tmp_path):
    cluster = up(replicas=2, rules='version = 1\n[actions.exabgp]\npipe = "pipe"\n')
    # Only the second actor has a pipe, in a folder of its own.
    first, second = cluster.replicas
    home = tmp_path / "second"
    shutil.copytree(cluster.dir, home)
    shutil.copy(tmp_path / "rules.toml", home)
    (home / "cluster.toml").write_text(re.sub(r'"[^"]*rules.toml"', '"rules.toml"', cluster.file.read_text()))
    second.argv[second.argv.index("--cluster") + 1] = str(home / "cluster.toml")
    speaker = Speaker(home / "pipe")
    try:
        second.restart()
        eventually(lambda: first.call("/v1/ban", json.dumps({"prefix": VICTIM}))[0] == 200)
        eventually(lambda: bans(first) == {VICTIM: (True, True)})
        second.stop()
        first.call("/v1/unban", json.dumps({"prefix": VICTIM}))
        second.start()
        # The bridge would withdraw it too, but only once its lease has run out.
        eventually(lambda: second.get("/v1/status")["metrics"].get("action_withdrawals") == 1)
        eventually(lambda: speaker.commands() == [("announce", VICTIM), ("withdraw", VICTIM)])
    finally:
        speaker.close()
