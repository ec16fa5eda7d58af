"""False statements about samples."""

import threading
import time

from sflow_site import QUIET_NET, Site, frame_to, run_case


def false_sure_rate(folder):
    """Floods of 2.5 Mpps are missed under a lower sure rate, if a batch takes 4 ms to send."""
    nets = [f"198.18.{number}.0/24" for number in range(40)]
    site = Site(folder, replicas=4, prefixes=[QUIET_NET, *nets], rate=1000, pps=100_000, allow=[QUIET_NET])
    router, said, passed = site.routers[3], [], {}
    router.runs = False

    def watch():
        while True:
            sure = site.replicas[3].get("/v1/status")["detection"]["sure"]
            said.append((time.monotonic(), sure and sure["packets_per_s"]))
            time.sleep(0.1)

    threading.Thread(target=watch, daemon=True).start()
    due = time.monotonic()
    for net in [None] * 5 + nets:
        due += 1
        frames = [frame_to("198.51.100.200")] * 300
        if net:
            frames[90:90] = [frame_to(net.replace(".0/24", ".7"))] * 100
            passed[net] = due - 0.7
        batch = [router.sample(frame, (90, 90, 91)) for frame in frames]
        time.sleep(max(0, due - time.monotonic()))
        router.send(batch, pace_s=0.0001)
    time.sleep(1.5)
    missed = set(nets) - {alert["prefix"] for alert in site.replicas[3].alerts()}
    rates = [[rate for at, rate in said if -0.2 <= at - passed[net] <= 2.1] for net in missed]
    return any(some and all(rate and rate < 2_500_000 for rate in some) for some in rates)


run_case(false_sure_rate)
