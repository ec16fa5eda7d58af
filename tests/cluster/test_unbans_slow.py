"""An unban holds for its flood, whatever the rules are in between, and a flood that outlasts its ban is reported."""

import signal
import time

import pytest
from harness import eventually
from packets import stream, udp, write_pcap
from test_actors import HOST, bans, outputs  # noqa: F401
from test_evidence import Exporter
from test_orders import NET, flow
from test_rules import rules

OTHER = "192.0.2.8/32"


@pytest.mark.parametrize("pause", ["no outputs", "alert_only"])
def test_rules_that_ban_nothing_for_a_while_undo_no_unban(up, tmp_path, outputs, pause):  # noqa: F811
    packets = flow("192.0.2.7", 3000, 0, 60) + flow("192.0.2.8", 3000, 0, 60)
    acting = outputs.rules("").replace("hold_ms = 200", "hold_ms = 5000")
    watching = rules().replace("hold_ms = 200", "hold_ms = 5000")
    if pause == "alert_only":
        watching = acting + f'[[group]]\nname = "watched"\nprefixes = ["{NET}"]\nalert_only = true\n'
    cluster = up("--pcap", write_pcap(tmp_path / "in.pcap", packets), rules=acting)
    replica = cluster.replicas[0]
    eventually(lambda: len(outputs.told()) == 2)
    cluster.run("unban", HOST)
    # The first spell is long enough for an actor that stops judging to take the flood for over.
    for text, banned in ((watching, set()), (acting, {OTHER})):
        (tmp_path / "rules.toml").write_text(text)
        cluster.run("reload")
        eventually(lambda: set(bans(replica)) >= banned)
        time.sleep(14 if text == watching else 2)
        assert set(bans(replica)) == banned
    assert [line for line in outputs.told() if line.startswith("192.0.2.7")] == ["192.0.2.7 ban", "192.0.2.7 unban"]


def test_a_flood_that_spreads_after_its_first_ban_is_reported(up, tmp_path, outputs):  # noqa: F811
    packets = flow("192.0.2.7", 12_000, 0, 3) + stream(lambda i: udp(f"192.0.2.{i % 256}", 123, source=i), 4000, 1, 40)
    text = outputs.rules().replace("hold_ms = 200", "hold_ms = 2000")
    replica = up("--pcap", write_pcap(tmp_path / "in.pcap", packets), rules=text).replicas[0]
    eventually(lambda: outputs.told() == ["192.0.2.7 ban", "192.0.2.7 unban"])
    eventually(lambda: f"{NET} is flagged, but nothing is banned" in str(replica.get("/v1/status")["problems"]))


def test_an_attack_ends_when_its_prefix_is_allowed(up, tmp_path, outputs):  # noqa: F811
    cluster = up("--pcap", write_pcap(tmp_path / "in.pcap", flow("192.0.2.7", 3000, 0, 90)), rules=outputs.rules())
    replica = cluster.replicas[0]
    eventually(outputs.told)
    (tmp_path / "rules.toml").write_text(outputs.rules().replace("pps = 2000", f'pps = 2000\nallow = ["{NET}"]'))
    cluster.run("reload")
    eventually(lambda: not any(attack["active"] for attack in replica.get("/v1/attacks")["attacks"]))
    eventually(lambda: "is over its limit" not in str(replica.get("/v1/status")["problems"]))


def test_a_pause_of_the_floods_ingress_undoes_no_unban(up, outputs):  # noqa: F811
    cluster = up(rules=outputs.rules("actors = [0]"))
    actor, ingress = cluster.replicas[0], cluster.replicas[2]
    exporter = Exporter(cluster, 2)
    for replica in cluster.replicas:
        replica.restart()
    with exporter.running({lambda i: udp("192.0.2.7", 123, source=i): 20_000}, 10):
        eventually(outputs.told)
        cluster.run("unban", HOST)
        ingress.pause()
        eventually(lambda: not actor.get("/v1/alerts")["active"])
        time.sleep(4)
        ingress.send(signal.SIGCONT)
        eventually(lambda: actor.get("/v1/alerts")["active"])
        time.sleep(3)
        assert outputs.told() == ["192.0.2.7 ban", "192.0.2.7 unban"]


def test_an_unban_convicts_no_neighbour_under_alert_only(up, tmp_path, outputs):  # noqa: F811
    cluster = up(rules=outputs.rules(""))
    actor, exporter = cluster.replicas[0], Exporter(cluster, 2)
    for replica in cluster.replicas:
        replica.restart()

    def flood(address):
        return exporter.running({lambda i: udp(address, 123, source=i): 20_000}, 10)

    def reload(more):
        (tmp_path / "rules.toml").write_text(outputs.rules("") + more)
        cluster.run("reload")

    with flood("192.0.2.7"):
        eventually(outputs.told)
    eventually(lambda: not any(attack["active"] for attack in actor.get("/v1/attacks")["attacks"]))
    cluster.run("unban", HOST)
    reload(f'[[group]]\nname = "watched"\nprefixes = ["{NET}"]\nalert_only = true\n')
    with flood("192.0.2.8"):
        eventually(lambda: actor.get("/v1/alerts")["active"])
        time.sleep(2)
    eventually(lambda: not any(attack["active"] for attack in actor.get("/v1/attacks")["attacks"]))
    reload("")
    time.sleep(1)
    assert bans(actor) == {}
