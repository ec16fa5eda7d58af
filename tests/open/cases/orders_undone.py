"""Unbans that end too soon or too late."""

import signal
import time

from sflow_site import VICTIM, Site, harness, run_case


def allowed_after_a_restart(folder):
    """Removing an allow entry bans a finished flood, if an actor has restarted."""
    site = Site(folder)
    site.routers[3].flood(VICTIM, 10_000)
    harness.eventually(site.is_banned)
    del site.routers[3].flows[VICTIM]
    time.sleep(5)
    site.replicas[2].stop(signal.SIGTERM)
    site.replicas[2].start()
    time.sleep(3)
    for allowed in ([VICTIM], []):
        site.allow(*allowed)
        time.sleep(4)
    return site.is_banned()


run_case(allowed_after_a_restart)
