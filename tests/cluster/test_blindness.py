"""Whatever blinds or weakens detection is said, with its cause and the rate that is still sure to be flagged."""

import json
import re
import signal
import socket
import subprocess
import time

import pytest
from harness import A, ROOT, eventually, frame_to, need, sflow_datagram
from test_rules import rules

KINDS = pytest.mark.parametrize("options", [(), ("--aggregators", 3)], ids=["updates", "sums"])


def detection(node):
    return node.get("/v1/status")["detection"]


def firing(tmp_path, name, *scrapes):
    """What the shipped rule says after these pages of /metrics, a minute apart."""
    series = {}
    for minute, page in enumerate(scrapes):
        for labels, value in re.findall(r"^(tallycast_.*}) (\S+)$", page, re.MULTILINE):
            series.setdefault(labels, ["_"] * len(scrapes))[minute] = value
    test = {
        "interval": "1m",
        "input_series": [{"series": labels, "values": " ".join(values)} for labels, values in series.items()],
        "alert_rule_test": [{"eval_time": f"{len(scrapes) - 1}m", "alertname": name}],
    }
    file = tmp_path / "test.yml"
    file.write_text(json.dumps({"rule_files": [str(ROOT / "packaging/prometheus/alerts.yml")], "tests": [test]}))
    # The test expects no alert, so promtool prints each one that fires.
    result = subprocess.run([need("promtool"), "test", "rules", file], capture_output=True, text=True)
    return "".join(re.findall(r"Annotations:(.*)", result.stdout + result.stderr))


@pytest.mark.parametrize(
    "options, role, count, cause",
    [
        ((), "switches", 2, "no_switch"),
        (("--aggregators", 3), "switches", 2, "no_switch"),
        (("--aggregators", 3), "aggregators", 3, "no_rates"),
    ],
)
def test_an_outage_is_called_blindness_until_it_ends(up, tmp_path, options, role, count, cause):
    cluster = up(*options, rules=rules())
    replica, lost = cluster.replicas[0], getattr(cluster, role)[:count]
    full = {"state": "full", "causes": [], "sure": {"bits_per_s": None, "packets_per_s": 2300}}
    eventually(lambda: detection(replica) == full)
    for node in lost:
        node.pause()
    eventually(lambda: (now := detection(replica))["state"] == "blind" and cause in now["causes"])
    assert "Detection is blind" in cluster.run("status", status=1).stdout
    page = eventually(lambda: f'cause="{cause}"' in (text := replica.get("/metrics")) and text)
    assert cause in firing(tmp_path, "TallycastBlind", page)
    for node in lost:
        node.send(signal.SIGCONT)
    eventually(lambda: detection(replica) == full)
    eventually(lambda: "Nothing is wrong" in cluster.run("status").stdout)
    # A scrape that comes only now still learns of it.
    assert (cause, "blind") in {(lapse["cause"], lapse["state"]) for lapse in replica.get("/v1/status")["lapses"]}
    later = eventually(lambda: "detection_weakened" not in (text := replica.get("/metrics")) and text)
    assert f"{cause}, detection was blind" in firing(tmp_path, "TallycastLapse", later)


@pytest.mark.parametrize(
    "options, role, problem",
    [
        ((), "witnesses", "Fewer than two witnesses"),
        (("--aggregators", 3), "witnesses", "Fewer than two witnesses"),
        (("--leaves", 2), "leaves", "No leaf answers"),
    ],
)
def test_what_only_stops_saving_is_a_problem_and_blinds_nobody(up, options, role, problem):
    cluster = up(*options, rules=rules())
    replica = cluster.replicas[0]
    eventually(lambda: detection(replica)["state"] == "full")
    for node in getattr(cluster, role)[:2]:
        node.pause()
    eventually(lambda: problem in " ".join(replica.get("/v1/status")["problems"]))
    eventually(lambda: detection(replica)["state"] == "full")
    for node in getattr(cluster, role)[:2]:
        node.send(signal.SIGCONT)
    eventually(lambda: "Nothing is wrong" in cluster.run("status").stdout)


def test_an_input_that_fails_weakens_detection_at_the_others(up):
    cluster = up(rules=rules(), replicas=2)
    other, sound = cluster.replicas[1], cluster.file.read_text()
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as exporter:
        exporter.bind(("127.0.0.1", 0))
        collector = ("127.0.0.2", exporter.getsockname()[1])
        cluster.add_router(collector)

        def is_told():
            # The datagram has no uptime, so its sample enters no rate.
            exporter.sendto(sflow_datagram([frame_to(A, 100)], 1), collector)
            return "silent_ingress" in detection(other)["causes"]

        # The restart itself is shown for some seconds.
        settled = time.monotonic() + 4
        eventually(lambda: is_told() and time.monotonic() > settled)
    cluster.file.write_text(sound)
    cluster.run("reload")
    eventually(lambda: "silent_ingress" not in detection(other)["causes"])


@KINDS
def test_a_silent_ingress_weakens_detection_at_the_others(up, tmp_path, options):
    cluster = up(*options, rules=rules())
    replica = cluster.replicas[0]
    cluster.replicas[2].stop()

    # A stall of any other node adds a cause or a name for a moment, so each answer is judged by what it says itself.
    def problems_of_its_silence():
        status = replica.get("/v1/status")
        text = " ".join(status["problems"])
        return status["detection"]["causes"] == ["silent_ingress"] and "heard in time from replica 2," in text and text

    def page_of_its_silence():
        text = replica.get("/metrics")
        return re.findall(r'^tallycast_detection_weakened\{.*cause="(\w+)"', text, re.M) == ["silent_ingress"] and text

    assert re.search("replica 2.*carry 2.3 kpps", eventually(problems_of_its_silence))
    page = eventually(page_of_its_silence)
    assert re.search("silent_ingress.*2.3kpps", firing(tmp_path, "TallycastWeakened", page))
    assert not firing(tmp_path, "TallycastBlind", page)


@KINDS
def test_a_flood_between_two_scrapes_fires_the_rule_and_names_its_prefix(up, tmp_path, options):
    group = f'[[group]]\nname = "web"\nprefixes = ["{A}"]\npps = 1000\n'
    replica = up(*options, rules=rules(group)).replicas[0]
    before = replica.get("/metrics")
    eventually(lambda: replica.save({A: (10**8, 10**6)}) and replica.alerts())
    after = eventually(lambda: re.search(r"^tallycast_alert\{.* 0$", text := replica.get("/metrics"), re.M) and text)
    subprocess.run([need("promtool"), "check", "metrics"], input=after, text=True, check=True)
    assert not firing(tmp_path, "TallycastFlood", before, before)
    assert re.search(f"{A} was over .* web", firing(tmp_path, "TallycastFlood", before, after))


def test_the_series_of_floods_are_bounded_and_keep_the_largest(up):
    hosts = [f"198.18.{i // 256}.{i % 256}/32" for i in range(1000)]
    replica = up(prefixes=hosts, rules=rules().replace("hold_ms = 200", "hold_ms = 600_000")).replicas[0]
    eventually(lambda: replica.save({host: (10**6, 10**4) for host in hosts[:-1]}) and len(replica.alerts()) == 999)
    eventually(lambda: replica.save({hosts[-1]: (10**12, 10**10)}) and hosts[-1] in replica.get("/metrics"))
    assert len(re.findall(r"^tallycast_alert\{", replica.get("/metrics"), re.MULTILINE)) == 100
