"""What the actors forget when all of them lose their folders."""

import shutil
import time

from sflow_site import VICTIM, Site, harness, run_case


def never_unbanned(folder):
    """A flood's ban ends with no run of the unban script, if every actor has lost its folder."""
    site = Site(folder)
    site.routers[3].flood(VICTIM, 10_000)
    harness.eventually(site.told)
    del site.routers[3].flows[VICTIM]
    time.sleep(2)
    for actor in site.replicas[:3]:
        actor.stop()
        shutil.rmtree(actor.data_dir)
    for actor in site.replicas[:3]:
        actor.start()
    time.sleep(10)
    return not site.is_banned() and site.told()[-1] == f"{VICTIM} ban"


run_case(never_unbanned)
