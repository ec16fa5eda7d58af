"""The history and the victims of alerts, while actors restart, change, lose files or have a wrong clock."""

import glob
import json
import signal
import threading
import time
from datetime import datetime

import pytest
from harness import eventually
from packets import read_pcap, stream, udp, write_pcap
from test_evidence import Exporter, misdirect
from test_records import ended_attacks
from test_victims import download

VICTIM = "192.0.2.7"


def rules(*actors):
    return f"version = 1\n[detect]\npps = 2000\nhold_ms = 1000\n[actions]\nactors = {list(actors)}\n"


class Site:
    """Replica 3 gets the floods."""

    def __init__(self, up, *actors):
        self.cluster = up(replicas=4, rules=rules(*actors))
        self.exporter, self.replicas = Exporter(self.cluster, 3), self.cluster.replicas
        self.ingress = self.replicas[3]
        self.ingress.restart()

    def flooding(self, port=123, victim=VICTIM):
        return self.exporter.running({lambda i: udp(victim, port): 20_000}, 10)

    def history(self):
        return self.ingress.get("/v1/attacks")

    def attack(self, port=123, victim=VICTIM):
        before = len(self.history()["attacks"])
        with self.flooding(port, victim):
            eventually(lambda: [it for it in self.history()["attacks"] if it["active"] and it["duration_ms"] > 1000])
        return ended_attacks(self.ingress, before + 1)


def test_attacks_and_their_packets_outlast_a_restart_and_a_change_of_all_actors(up, tmp_path):
    site = Site(up, 0, 1)
    first, second, third, _ = site.replicas
    site.attack()
    first.stop(signal.SIGTERM)
    times = [(it["started"], it["ended"]) for it in site.attack(53)[:1]]

    def is_whole():
        history = site.history()
        assert len(history["attacks"]) == 2 and [(it["started"], it["ended"]) for it in history["attacks"][:1]] == times
        return history["fresh"]

    def latest_packets():
        return set(read_pcap(download(site.ingress, "/v1/sample?prefix=192.0.2.0/24")))

    second.stop(signal.SIGTERM)
    first.start()
    assert eventually(lambda: first.get("/v1/bans")["fresh"] and site.history())["fresh"] is False
    second.start()
    eventually(is_whole)
    assert latest_packets() == {udp(VICTIM, 53)}

    (tmp_path / "rules.toml").write_text(rules(2))
    site.cluster.run("reload")
    eventually(is_whole)
    eventually(lambda: not third.get("/v1/peer/attacks")["unheard"])
    assert latest_packets() == {udp(VICTIM, 53)}
    eventually(lambda: len(list(third.data_dir.glob("packets/*.pcap"))) >= 4)
    first.stop()
    second.stop()
    assert is_whole()
    assert latest_packets() == {udp(VICTIM, 53)}
    third.stop(signal.SIGTERM)
    third.start()
    eventually(lambda: site.ingress.call("/v1/attacks")[0] == 200)
    assert latest_packets() == {udp(VICTIM, 53)}


def test_an_actor_that_is_dropped_and_named_again_invents_no_attack(up, tmp_path):
    site = Site(up, 0)

    def length():
        return max((it["duration_ms"] for it in site.history()["attacks"] if it["victim"]), default=0)

    with site.flooding():
        for actor in (0, 1, 0):
            (tmp_path / "rules.toml").write_text(rules(actor))
            site.cluster.run("reload")
            goal = length() + 4000
            eventually(lambda: length() > goal)
    eventually(lambda: not any(it["active"] for it in site.history()["attacks"]))
    assert [it["victim"] for it in site.history()["attacks"]] == [VICTIM]


def test_an_alert_has_its_victim_from_an_actor_that_restarted_and_knows_it(up):
    site = Site(up, 0, 1)
    first, second, *_ = site.replicas
    misdirect(site.cluster, site.ingress, [first])

    def is_named():
        return [victim["address"] for victim in site.ingress.alerts()[0]["victims"]] == [VICTIM]

    with site.flooding():
        eventually(site.ingress.alerts)
        eventually(is_named)
        eventually(lambda: site.history()["attacks"][0]["duration_ms"] > 3000)
        assert [it["victim"] for it in site.history()["attacks"]] == [VICTIM]
        first.stop()
        second.restart()
        eventually(is_named)


def test_an_actor_whose_clock_is_ahead_adds_no_attack(up):
    libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    if not libraries:
        pytest.skip("libfaketime is not installed")
    site = Site(up, 0, 1)
    site.attack()
    faked = {"FAKETIME": "+30", "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}
    site.replicas[1].restart(environment={"LD_PRELOAD": libraries[0], **faked})
    eventually(lambda: not site.replicas[1].get("/v1/peer/attacks").get("unheard"))
    assert site.replicas[1].wall_clock() > time.time() + 20
    for attack in site.attack():
        assert datetime.fromisoformat(attack["ended"]).timestamp() < time.time()


def test_a_report_waits_for_a_long_list_and_has_the_packets_that_any_actor_has(up, tmp_path):
    site = Site(up, 0, 1)
    for victim in ("192.0.2.7", "192.0.2.8"):
        newer, *older = site.attack(victim=victim)
    for actor in site.replicas[:2]:
        actor.stop(signal.SIGTERM)
        actor.start()
    eventually(lambda: all(actor.get("/v1/peer/attacks") for actor in site.replicas[:2]))
    for actor in site.replicas[:2]:
        for file in actor.data_dir.glob("packets/*"):
            if file.stem == older[0]["sample"] or newer["victim"] in file.name:
                file.unlink()
    assert "packets of 1 of these" in site.cluster.run("attacks", "--packets", tmp_path / "saved", status=1).stderr
    (saved,) = (tmp_path / "saved").iterdir()
    assert set(read_pcap(saved.read_bytes())) == {udp(VICTIM, 123)}

    site.ingress.pause()
    threading.Timer(4, site.ingress.send, [signal.SIGCONT]).start()
    listing = site.cluster.run("attacks", "--replica", 3, "--count", 10000, "--json")
    assert len(json.loads(listing.stdout)["attacks"]) == 2


def test_a_list_is_not_fresh_while_its_only_actor_cannot_read_its_file(up):
    (actor,) = up(replicas=1, rules=rules(0)).replicas
    actor.stop()
    file = actor.data_dir / "attacks"
    file.symlink_to(file)
    actor.start()
    assert eventually(lambda: actor.get("/v1/bans")["fresh"] and actor.get("/v1/attacks"))["fresh"] is False
    file.unlink()
    eventually(lambda: actor.get("/v1/attacks")["fresh"])


def test_the_backlog_of_a_paused_ingress_is_no_peak(up, tmp_path):
    capture = write_pcap(tmp_path / "in.pcap", stream(lambda i: udp(VICTIM, 123), 5000, 0, 6))
    (replica,) = up("--pcap", capture, replicas=1, rules=rules(0).replace("1000", "4000")).replicas
    eventually(lambda: [it for it in replica.get("/v1/attacks")["attacks"] if it["victim"]])
    replica.pause()
    time.sleep(1)
    replica.send(signal.SIGCONT)
    (attack,) = ended_attacks(replica, 1)
    assert max(attack["rates"]["packets_per_s"]) == pytest.approx(5000, rel=0.4)


def test_nor_are_the_slow_answers_of_an_ingress_to_another_replica(up, tmp_path):
    capture = write_pcap(tmp_path / "in.pcap", stream(lambda i: udp(VICTIM, 123, source=1), 5000, 0, 8))
    banning = rules(0, 1).replace("1000", "4000") + f'json_lines = "{tmp_path}/lines"\n'
    replicas = up("--pcap", capture, replicas=2, rules=banning).replicas
    (attack,) = eventually(lambda: [it for it in replicas[0].get("/v1/attacks")["attacks"] if it["duration_ms"] > 1000])
    ingress = replicas[attack["ingresses"][0]["replica"]]
    for _ in range(3):
        ingress.pause()
        time.sleep(0.7)
        ingress.send(signal.SIGCONT)
        time.sleep(0.7)
    (attack,) = ended_attacks(ingress, 1)
    for actor in replicas:
        for entry in actor.get("/v1/peer/attacks")["attacks"]:
            assert not entry["victim"] or max(entry["rates"]["packets_per_s"]) < 6500
    assert attack["victim"] == VICTIM


def test_a_hung_actor_does_not_stall_the_list_after_the_others_restart(up):
    site = Site(up, 0, 1, 2)
    site.attack()
    site.replicas[2].pause()
    for actor in site.replicas[:2]:
        actor.stop(signal.SIGTERM)
    for actor in site.replicas[:2]:
        actor.start()
    for reader in (*site.replicas[:2], site.ingress):
        eventually(lambda it: it.get("/v1/bans")["fresh"] and it.get("/v1/attacks")["attacks"], reader)
    began = time.monotonic()
    # For so many, one wait for the hung actor would take 22 s.
    assert VICTIM in site.cluster.run("attacks", "--count", 10000).stdout
    assert time.monotonic() - began < 20
    site.replicas[2].send(signal.SIGCONT)
