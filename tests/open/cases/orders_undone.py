"""Unbans that end too soon or too late."""

import signal
import threading
import time

from sflow_site import VICTIM, Site, frame_to, harness, run_case


def batched(folder):
    """An unbanned flood is banned again if its samples come in a batch each second."""
    site = Site(folder, rate=1000, pps=100_000)
    router = site.routers[3]
    router.runs = False
    due = time.monotonic()
    for second in range(45):
        due += 1
        time.sleep(max(0, due - time.monotonic()))
        batch = [router.sample(frame_to(VICTIM), (1, 1, 2)) for _ in range(300)]
        router.send(batch, pace_s=0.001 if second % 10 > 4 else 0.0001)
        if second == 14:
            assert site.told()
            threading.Thread(target=site.cluster.run, args=("unban", VICTIM)).start()
    return len(site.told()) > 2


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


run_case(batched, allowed_after_a_restart)
