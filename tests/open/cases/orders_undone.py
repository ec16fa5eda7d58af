"""Unbans that end too soon or too late."""

import signal
import threading
import time

from sflow_site import NET, VICTIM, Site, frame_to, harness, run_case


def unbanned(folder, ingress=3, **more):
    site = Site(folder, **{"ingresses": (ingress,), **more})
    site.routers[ingress].flood(VICTIM, 10_000)
    harness.eventually(site.told)
    time.sleep(1)
    site.cluster.run("unban", VICTIM)
    harness.eventually(lambda: site.told() == [f"{VICTIM} ban", f"{VICTIM} unban"])
    return site


def ingress_restarts(folder):
    """An unbanned flood is banned again when its ingress, which is an actor, restarts."""
    site = unbanned(folder, ingress=0, replicas=4)
    for _ in range(3):
        site.replicas[0].stop()
        time.sleep(8)
        site.replicas[0].start()
        time.sleep(7)
    return len(site.told()) > 2


def ingress_dies(folder):
    """The next flood is not banned if the ingress of an unbanned one has died."""
    site = unbanned(folder, ingress=4, ingresses=(3, 4))
    del site.routers[4].flows[VICTIM]
    time.sleep(1)
    site.replicas[4].stop()
    time.sleep(15)
    site.routers[3].flood(VICTIM, 20_000, port=53)
    time.sleep(10)
    return not site.is_banned()


def samples_lost(folder):
    """An unbanned flood is banned again after 5 s of lost sFlow."""
    site = unbanned(folder)
    for site.routers[3].is_mute in (True, False):
        time.sleep(5)
    return len(site.told()) > 2


def briefly_allowed(folder):
    """An unbanned flood is banned again after its prefix was allowed for 6 s."""
    site = unbanned(folder)
    for allowed in ([NET], []):
        site.allow(*allowed)
        time.sleep(6)
    return len(site.told()) > 2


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


run_case(ingress_restarts, ingress_dies, samples_lost, briefly_allowed, batched, allowed_after_a_restart)
