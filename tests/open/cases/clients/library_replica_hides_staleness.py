"""Promise: a replica's /v1/status and /metrics give its freshness, and the shipped rule TallycastStale fires on it
(Q4, docs/http.md).
Trigger: `tallycast replica` serves thin clients in a library's cluster, and its answers turn stale because two of
three replicas stop.
Result: it has no tallycast_fresh and no field `fresh`, so Prometheus never fires the rule."""
import json
import subprocess
import time
import urllib.request

from library_site import CONTROL, PORTS, PREFIX, InC, Site, judge, need, spawn, until


def ask(path):
    try:
        return json.load(
            urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://127.0.0.1:7990/api/v1/{path}")
        )["data"]
    except OSError:
        return {}


def case():
    site = Site([("requests", 16, 1)], ["", "", ""], served=[0], tuning="").up(waits=False)
    for program in [InC(site.file, 1), InC(site.file, 2)]:
        if not CONTROL:
            program.close()
    time.sleep(1)
    need(until(lambda: site.read(0, "requests", [1])[1].get("fresh") == CONTROL), "the answers are not as planned")
    targets = [f"127.0.0.1:{PORTS[role] + index}" for role, index in site.nodes()]
    (site.folder / "prometheus.yml").write_text(
        json.dumps(
            {
                "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
                "rule_files": [str(PREFIX / "share/tallycast/prometheus/alerts.yml")],
                "scrape_configs": [{"job_name": "tallycast", "static_configs": [{"targets": targets}]}],
            }
        )
    )
    spawn(
        [
            "prometheus",
            "--config.file=prometheus.yml",
            "--storage.tsdb.path=series",
            "--web.listen-address=127.0.0.1:7990",
        ],
        cwd=site.folder,
        stderr=subprocess.DEVNULL,
    )
    need(
        until(lambda: len(ask("query?query=tallycast_ready").get("result", [])) == len(targets), 40, 0.5),
        "Prometheus scrapes nothing",
    )
    time.sleep(20)
    firing = sorted({one["labels"]["alertname"] for one in ask("alerts")["alerts"] if one["state"] == "firing"})
    series = len(ask("query?query=tallycast_fresh")["result"])
    return (
        ("TallycastStale" in firing) != CONTROL,
        (
            f"Expected TallycastStale to fire: {not CONTROL}; firing: {firing}, series of tallycast_fresh: "
            f"{series}, `fresh` in /v1/status: {'fresh' in site.call(0, '/v1/status')[1]}."
        ),
    )


judge(case)
