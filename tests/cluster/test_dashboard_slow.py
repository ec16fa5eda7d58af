"""The Grafana dashboard's queries, in a real Prometheus that scrapes a cluster as the manual says."""

import http.client
import json
import re
import subprocess
from contextlib import contextmanager
from urllib.parse import urlencode

import pytest
import test_access
from harness import ROOT, A, eventually, need, run
from test_founding import init, running_nodes
from test_kept_files_slow import edit

other_address = test_access.other_address
PROMETHEUS = "127.0.0.1:9090"


@contextmanager
def prometheus(site, nodes):
    (manual,) = re.findall(r"```yaml\n(.*?)```", (ROOT / "docs/operations.md").read_text(), re.S)
    targets = json.dumps([node.url.removeprefix("https://") for node in nodes])
    (site / "alerts.yml").symlink_to(ROOT / "packaging/prometheus/alerts.yml")
    (site / "prometheus.yml").write_text(
        re.sub("targets: .*", f"targets: {targets}", manual) + "global: {scrape_interval: 1s}\n"
    )
    options = "--config.file=prometheus.yml", "--storage.tsdb.path=series", f"--web.listen-address={PROMETHEUS}"
    with subprocess.Popen([need("prometheus"), *options], cwd=site) as server:
        try:
            yield
        finally:
            server.kill()


def ask(path, **parameters):
    connection = http.client.HTTPConnection(PROMETHEUS)
    connection.request("GET", f"/api/v1/{path}?{urlencode(parameters)}")
    response = connection.getresponse()
    assert response.status == 200, response.read()
    return json.load(response)["data"]


def test_every_panel_has_data_with_the_labels_of_its_legend(other_address, tmp_path):
    site = init(tmp_path, other_address)
    edit(site / "cluster.toml", "[[replica]]", '[[replica]]\nname = "fra1"')
    group = f'[[group]]\nname = "acme"\nprefixes = ["{A}"]\npps = 10\n'
    (site / "rules.toml").write_text(f'version = 1\n[actions]\njson_lines = "{tmp_path}/lines"\n{group}')
    cluster = "--cluster", site / "cluster.toml"
    (site / "prometheus.token").write_text(run("tokens", "add", "prometheus", "--role", "read", *cluster).stdout)
    dashboard = json.loads((ROOT / "packaging/grafana/dashboard.json").read_text())

    with running_nodes(site) as nodes, prometheus(site, nodes):
        run("found", *cluster)
        replica = nodes[-1]
        eventually(run, "ban", "192.0.2.7", *cluster)

        def value(target):
            replica.publish({A: (100_000, 1000)})
            # Counts with no times weaken detection.
            replica.call("/v1/publish", json.dumps({"counts": [{"prefix": A, "bytes": 100, "packets": 1}]}))
            query = target["expr"].replace("$group", "acme").replace("$__rate_interval", "1m")
            series = ask("query", query=query)["result"]
            assert series, query
            assert set(re.findall(r"{{(\w+)}}", target.get("legendFormat", ""))) <= set(series[0]["metric"])
            return float(series[0]["value"][1])

        def check_panels():
            shown = {panel["title"]: list(map(value, panel["targets"])) for panel in dashboard["panels"]}
            assert shown["Active alerts"] == shown["Bans in force"] == [1] and shown["Nodes down or starting"] == [0]
            assert shown["Packets by group"][0] > 0 and shown["Peaks of alerts"][0] > 0
            # One query, so that both are of the same instant.
            queries = {panel["title"]: panel["targets"][0]["expr"] for panel in dashboard["panels"]}
            ratio = f"({queries['Bits by group']}) / ({queries['Packets by group']})"
            assert value({"expr": ratio}) == pytest.approx(800)
            return True

        eventually(check_panels)
        metric, label = re.match(r"label_values\((\w+), (\w+)\)", dashboard["templating"]["list"][1]["query"]).groups()
        assert ask(f"label/{label}/values", **{"match[]": metric}) == ["acme"]
