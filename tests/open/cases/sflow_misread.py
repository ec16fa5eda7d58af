"""Samples that are counted twice or not at all, and false statements about them."""

import threading
import time

from sflow_site import NET, QUIET_NET, VICTIM, Site, frame_to, run_case


def counted_share(site, flows, seconds=5):
    """Each flow is its packets a second, and the ways in which a packet is sampled."""
    router, before, began = site.routers[3], site.replicas[0].totals([NET])[NET][1], time.monotonic()
    for name, (pps, ways) in enumerate(flows):
        router.flood(VICTIM, pps, ways=ways, name=name)
    time.sleep(seconds)
    for name in range(len(flows)):
        del router.flows[name]
    sent = (time.monotonic() - began) * sum(pps for pps, _ in flows)
    time.sleep(0.5)
    return (site.replicas[0].totals([NET])[NET][1] - before) / sent


def unknown_input(folder):
    """Departures that give no input port count beside their arrivals."""
    return counted_share(Site(folder, rate=1), [(1400, [(1, 1, 2), (2, 0, 2)])]) > 1.3


def port_changes_bundle(folder):
    """A port's departures count beside their arrivals once it has moved to another bundle."""
    site = Site(folder, rate=1)
    shares = [
        counted_share(site, [(700, [(up, up, bundle), (11, up, bundle)]) for up in (1, 2)], 8) for bundle in (100, 101)
    ]
    return shares[1] > 1.3 * shares[0]


def arrivals_taken_for_departures(folder):
    """A router with one way out, which samples only arrivals, loses half of a flood."""
    flows = [(1600, [(11, 501, 2)]), (1600, [(12, 501, 2)]), (20, [(12, 502, 2)])]
    return counted_share(Site(folder, rate=1), flows, 10) < 0.6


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


def allowed_victim(folder):
    """An allowed address is named as the victim of a flood beside it."""
    site = Site(folder, ingresses=(1,), replicas=2, rate=4, allow=[VICTIM])
    site.routers[1].flood(VICTIM, 20_000, port=443)
    time.sleep(1)
    site.routers[1].flood("192.0.2.8", 5000)
    time.sleep(3)
    return any(victim["address"] == VICTIM for victim in site.replicas[0].alerts()[0]["victims"])


run_case(unknown_input, port_changes_bundle, arrivals_taken_for_departures, false_sure_rate, allowed_victim)
