"""The cluster of routed_site.py, with a way to read how an alert has ended."""

from routed_site import CONTROL, FlowRouter, SflowRouter, Site, now, run, sleep, until  # noqa: F401


def endings(site, prefix, at):
    """One word for each of the prefix's alerts at that replica, the oldest first."""
    alerts = sorted((it for it in site.alerts(at) if it["prefix"] == prefix), key=lambda it: it["id"])
    return ["active" if it["active"] else "lost sight" if it.get("lost_sight") else "calm" for it in alerts]
