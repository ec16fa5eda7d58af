"""The cluster of ../connectors, with a way to read how an alert has ended."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "connectors"))
from routed_site import CONTROL, FlowRouter, SflowRouter, Site, now, run, sleep, until  # noqa: E402, F401


def endings(site, prefix, at):
    """One word for each of the prefix's alerts at that replica, the oldest first."""
    alerts = sorted((it for it in site.alerts(at) if it["prefix"] == prefix), key=lambda it: it["id"])
    return ["active" if it["active"] else "lost sight" if it.get("lost_sight") else "calm" for it in alerts]
