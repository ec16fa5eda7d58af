"""`init`, `check`, the commands that look at a cluster, and the metrics."""

import json
import re
import subprocess
import time
import tomllib

import pytest
from harness import A, B, ROOT, V6, eventually, need, run, steady, write_capture


@pytest.fixture
def site(tmp_path):
    """The folder that `init` writes for three hosts."""
    (tmp_path / "list").write_text(f"{A}\n{V6}\n")
    (tmp_path / "other").write_text(f"{B}\n{V6}\n")
    run("init", "--dir", tmp_path / "site", "--prefixes", tmp_path / "list", "--hosts", "127.0.0.1,127.0.0.2,127.0.0.3")
    return tmp_path / "site"


def check(site, status=0):
    return run("check", "--cluster", site / "cluster.toml", status=status)


def test_init_deals_roles_to_hosts_in_a_folder_that_can_be_moved(site, tmp_path):
    cluster = tomllib.loads((site / "cluster.toml").read_text())
    assert [[node["address"] for node in cluster[role]] for role in ("switch", "witness", "replica")] == [
        ["127.0.0.1:7400", "127.0.0.2:7400"],
        ["127.0.0.1:7401", "127.0.0.2:7401", "127.0.0.3:7400"],
        ["127.0.0.1:7402", "127.0.0.2:7402", "127.0.0.3:7401"],
    ]
    assert "valid" in check(site.rename(tmp_path / "moved")).stdout


@pytest.mark.parametrize("command", ["check", "reload", "status", f"get {A}", f"prefixes add {B}", "witness --id 0"])
def test_the_option_beats_the_environment(site, monkeypatch, command):
    (site / "named.toml").write_text("version = 7")
    (site / "usual.toml").write_text("version = 8")
    monkeypatch.setenv("TALLYCAST_CLUSTER", str(site / "usual.toml"))
    assert "version is 8" in run(*command.split(), status=1).stderr
    assert "version is 7" in run(*command.split(), "--cluster", site / "named.toml", status=1).stderr


def test_init_never_replaces_a_key(site):
    key = (site / "cluster.key").read_text()
    assert (
        "exists"
        in run("init", "--dir", site, "--prefixes", site / "prefixes.packed", "--hosts", "127.0.0.1", status=1).stderr
    )
    assert (site / "cluster.key").read_text() == key


def test_files_saved_on_windows_read_the_same(site):
    before = check(site).stdout
    for file in set(site.iterdir()) - {site / "prefixes.packed"}:
        file.write_bytes(b"\xef\xbb\xbf" + file.read_bytes().replace(b"\n", b" \r\n"))
    assert check(site).stdout == before


@pytest.mark.parametrize(
    "name, old, new, cause",
    [
        ("cluster.toml", "version = 2", "version = 3", "cluster.toml:2: version is 3"),
        ("cluster.toml", "tick_ms", "tick", "tuning.tick is not a known key"),
        ("cluster.toml", "registers = 65536", "registers = 2", "registers must be from 4"),
        ("cluster.toml", 'http = "127.0.0.2:7400"', 'http = "b:7400"', "switch.http"),
        ("cluster.toml", 'address = "127.0.0.2:7400"', 'address = "b:7400"', "switch.address"),
        ("cluster.toml", "[service]", '[[input]]\nreplicas = [3]\ninterface = "lo"\n[service]', "input.replicas"),
        ("cluster.toml", "[service]", '[[input]]\nsflow = "6343"\n[service]', "input.sflow"),
        (
            "cluster.toml",
            "[service]",
            '[[input]]\nipfix = "[::]:4739"\nsampling = 1\n[service]',
            "input.sampling is now",
        ),
        ("cluster.toml", "[service]", "[[input]]\n[service]", "only one of them"),
        ("cluster.key", "\n", "0\n", "cluster.key must hold a key"),
        ("api-token", "\n", " x\n", "api-token must hold one word"),
        ("cluster.toml", "prefixes.packed", "../other", "other is not the prefix list"),
        ("rules.toml", "pps = 0", 'pps = "30k"', "rules.toml:7: detect.pps must be a number"),
        ("rules.toml", "mbps = 0", f'[[group]]\nname = "g"\nprefixes = ["{B}"]\npps = 1', B),
    ],
)
def test_check_names_the_cause(site, name, old, new, cause):
    (site / name).write_text((site / name).read_text().replace(old, new))
    assert cause in check(site, status=1).stderr


def test_get_top_and_alerts_print_tables_or_what_http_answers(up, tmp_path):
    cluster = up("--pcap", write_capture(tmp_path / "in.pcap", steady("192.0.2.1", 1000, 0, 60)))
    cluster.replicas[0].save({B: (1_234_567, 890)})
    cluster.await_totals({B: (1_234_567, 890)})
    cluster.replicas[0].stop()
    assert cluster.run("get", B).stdout.splitlines()[1].split() == [B, "1,234,567", "890"]
    assert (
        json.loads(cluster.run("get", B, V6, "--json").stdout)["totals"]
        == cluster.replicas[1].read([B, V6])[1]["totals"]
    )
    assert "not tracked" in json.loads(cluster.run("get", "10.0.0.0/8", "--json", status=1).stdout)["error"]
    assert "cannot connect" in cluster.run("get", B, "--replica", 0, status=1).stderr
    assert json.loads(cluster.run("alerts", "--json").stdout)["alerts"] == []
    eventually(lambda: A in cluster.run("top").stdout)
    eventually(lambda: 400 < json.loads(cluster.run("top", "--json").stdout)["network"]["packets_per_s"] < 900)


def test_status_says_what_is_wrong_and_what_to_do(up):
    cluster = up()
    assert json.loads(cluster.run("status", "--json").stdout)["all_ready"]
    assert "updates_applied" in cluster.run("status", "--replica", 1).stdout
    stopped = time.monotonic()
    cluster.witnesses[1].stop()
    text = cluster.run("status", status=1).stdout
    assert ("restart no other witness" in text) != ("outlived it" in text)
    assert "restart no other witness" in text or time.monotonic() - stopped > 2, "it cannot be outlived so soon"
    assert "tallycast witness --cluster FILE --id 1" in text
    eventually(lambda: "outlived it" in cluster.run("status", status=1).stdout)
    states = {(node["role"], node["id"]): node["state"] for node in cluster.replicas[0].get("/v1/cluster")["nodes"]}
    assert states.pop(("witness", 1)) == "down" and set(states.values()) == {"ready"}
    cluster.stop()
    assert "no replica answers" in cluster.run("get", A, status=1).stderr


def test_metrics_pass_promtool_and_hold_all_that_the_example_rules_use(up):
    promtool, rules = need("promtool"), ROOT / "packaging/prometheus"
    pages = [node.get("/metrics") for node in up("--leaves", 1, replicas=1).nodes]
    for page in pages:
        subprocess.run([promtool, "check", "metrics"], input=page, text=True, check=True)
    subprocess.run([promtool, "test", "rules", rules / "alerts_test.yml"], check=True)
    used = set(re.findall(r"tallycast_\w+(?![\w.])", (rules / "alerts.yml").read_text()))
    # These have a series only for a flood or a weakness.
    used -= {"tallycast_alert", "tallycast_detection_weakened", "tallycast_detection_lapse_age_seconds"}
    # Only a cluster with regions has these, and tests/hosts/regions.py looks for them there.
    regional = {"tallycast_region_heard", "tallycast_current", "tallycast_clock_unsynchronised"}
    assert used and used - regional <= set(re.findall(r"^tallycast_\w+", "".join(pages), re.MULTILINE))
